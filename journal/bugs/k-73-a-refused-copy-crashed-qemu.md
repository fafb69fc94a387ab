# k-73: a refused copy could crash the source's QEMU

**Found by** a reading of the manual and the journal at 62589170.

**How it showed.** With `--copy-storage-synchronous-writes`, QEMU 7.2 aborted once in three refusals of its copy.

**Cause.** It lies in QEMU, and has not been traced.

**Fix.** The hook refuses that option for a domain that writes a volume over NBD, before anything is copied.

**Test.** `a_migration_with_synchronous_writes_is_refused_before_anything_is_copied`, seen to fail without the fix.

**Cost.** Such a domain's local disks must be copied without that option too. A QEMU that is migrated by hand is not protected.
