# mends3-1: the notes of restores refused the latest image, and let an outdated one in (mends3-6)

**Found by** the independent check of these fixes, at 1d38057c.

**How it showed.** A second save to the same file was never restored. And a start that raced a restore through a pipe used up its note, so that the restore went unchecked.

**Cause.** The first fix of leads-27 and clients1-2 guessed from libvirt's open files which `prepare` a note belonged to.

**Fix.** That mechanism is gone. Each restore puts a ticket in its definition, as a migration does.

**Test.** `a_domain_is_saved_to_one_file_and_restored_from_it_again_and_again` and `each_of_two_restores_at_once_is_checked`.

**Cost.** libvirt logs a restored domain as tainted by a hook.
