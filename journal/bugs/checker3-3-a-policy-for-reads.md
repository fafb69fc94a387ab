# checker3-3: the libvirt hook took an NBD disk whose reads would fail

**How it showed.** The hook was given the NBD disk of libvirt.md with `rerror_policy='report'` added, and let the domain start. That disk does not reconnect, and only its writes pause the guest.
So a restart of the gateway would give the guest's reads I/O errors, against P106.

**Cause.** The hook read `error_policy` alone. That holds for reads only where `rerror_policy` is not given.

**Fix.** A disk that does not reconnect must have `stop` for both.

**Test.** `an_nbd_disk_that_does_not_reconnect_must_pause_its_guest_for_reads_too`, which fails without the fix. The play that showed it passes.

**Cost.** Such a domain no longer starts until its XML is corrected. The refusal says how.

**Attacked.** The fix was read, and its test run again. Nothing was found.
