# leads-27: a restore that libvirt refused made the hook refuse the next start

**Found by** the independent check of untried leads at 62589170.

**How it showed.** `virsh restore` was given for a running domain. The next plain start was refused, and told to boot afresh.

**Cause.** libvirt calls no hook when it gives a restore up, so the note stayed.

**Fix.** A note counts only for the definition that has its ticket ([mends3-1](mends3-1-notes-of-restores.md)). Removing it at `release` was rejected: a restore that waits for the domain to end would then go unchecked.

**Test.** `a_restore_that_libvirt_refuses_does_not_hinder_the_next_start`.
