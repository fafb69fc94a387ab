# store-8: one unreadable sector in each root block, and the disk never opened

**How it showed.** On a disk with sectors of 512 bytes, 14 of the root's 16 copies were good, and opening failed for ever.

**Cause.** Each of the two blocks was read whole, and one bad sector fails such a read.

**Fix.** A block that fails is read again by the sector. If both failed and no root is found, that is still the disk's error, so it cannot pass for a blank one and be formatted.

**Tests.** The report's own, now `damage::one_readable_sector_of_the_roots_is_enough`, fails without the fix. `a_disk_whose_roots_cannot_be_read_does_not_pass_for_a_blank_one` guards the other side.

**Cost.** None.

**Attacked.** The fix was read, and its test run again. Nothing was found.
