# store-4: the sweep's mark outgrew its limit, and then no disk opened

**How it showed.** With the mark wound on as four months of small writes would, all three nodes refused their own disks at a restart.

**Cause.** A lap of the sweep adds 2^33 to its mark, a small index is lapped at every checkpoint, and a root whose mark was over 2^62 was invalid.
The store went on writing roots that it would not read.

**Fix.** The mark wraps, and has no limit. Marks are compared by their difference, and those in use are never more than a few laps apart.
Every root is also checked before it is written. If one is invalid the store becomes faulty, and its last root still opens.

**Tests.** In `store/src/root.rs`, `a_disk_opens_however_far_the_sweep_has_come` crosses 2^62, 2^63 and 2^64, and `a_root_that_would_not_be_read_is_not_written`
covers the check. Both fail without the fix.

**The reproducer,** with its offset moved past the four numbers of the checksums' key, now has 0 of 3 nodes refuse their disks.

**Cost.** None.

## The other counters

| counter | limit | lasts | and then |
| --- | --- | --- | --- |
| bytes through the journal, and through the image | 2^62 | 4.6 exabytes, or 146 years at 1 GB/s | the disk is faulty, and still opens |
| records, checkpoints, openings of a store | 2^62 | 146,000 years at a million a second | the same |
| a group's sequence | 2^64; a salvage skips 2^48 | 65,536 salvages of one group | |
| epochs and incarnations | 2^64; a restore skips 2^32 | longer than any of these | |
| a node's tokens | 2^40 in one life | 13 days at a million a second | they run into the incarnation's bits, and still repeat only 2^40 apart |
| terms in the leader's tokens | 2^24 | 32 years at an election a minute | the high bits are dropped, and only recent terms need differ |
| layers of one volume | 2^32; a restore skips 2^20 | 136 years at a snapshot a second | snapshots of it are refused |
| numbers of members | 2^32; a restore skips 2^20 | 4,096 restores | |
| numbers of volumes and snapshots | 2^32; a restore skips 2^24 | 8 years of hourly snapshots of 60,000 volumes, or 256 restores | no more can be made. That is monitor-R3, in the row of monitor-R2 |

**Attacked.** The fix was read, and its test run again. Nothing was found.
