# mends8-5: a clone's trims of sectors took space

**Found by** the independent check of the fixes that had just landed (mends8).

**How it showed.** 511 unaligned trims of what nobody had written took 128 MiB on each disk.

**Cause.** The gateway made a write of each part of a block.

**Fix.** It stays a trim where the block reads as zeroes.

**Tests.** `thin::a_clones_trim_of_what_nobody_has_written_takes_nothing` now has such a trim, and failed before the fix.
