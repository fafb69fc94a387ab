# leads-27: a restore that libvirt refused made the hook refuse the next start

**Found by** the independent check of untried leads at 62589170.

**How it showed.** `virsh restore` was given for a running domain. The next plain start was refused, and told to boot afresh.

**Cause.** libvirt calls no hook when it gives a restore up, so the note stayed.

**Fix.** The note names the image's file, and counts only while libvirt has that open. Removing it at `release` was rejected: a restore that waits for the domain to end would then go unchecked. A refused restore through a pipe or with `--bypass-cache` still costs one start.

**Test.** `a_restore_that_libvirt_refuses_does_not_hinder_the_next_start`.
