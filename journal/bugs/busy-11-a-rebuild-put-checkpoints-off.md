# busy-11: a rebuild put checkpoints off, ran away, and filled the journals

The script of [busy-9](busy-9-on-a-busy-cluster-repair-sinks-to.md) showed it in CI. It came with [repair's least share](../least-share.md), and is not in 0.3.

**Broken promise,** P8. It takes one death, on disks that tenants' writes keep busy.

**How it showed.** At 70% of the peak of disks of 1,000 operations a second, p99 during a rebuild was 48 times its baseline. Four more runs gave **25, 72, 81 and 51 times**; the last three were ended after 12 to 17 s.
With the node killed and no rebuild it was 1.26 times. For three seconds the rebuild went ever faster, up to 100 MiB/s, and tenants were as prompt as before. Then most nodes lagged in turn, and requests waited for over 2 s.

**Cause.** There were two, both in the pacing of checkpoints.

1. **Repair turned their clock back.** The [fix of busy-5](busy-5-the-repair-of-a-last-copy-swamps.md) meant a rebuilt block to count for an eighth in hurrying a checkpoint. But it took 7/8 of a block off a clock to which the block had added only 1/2.
   So the faster repair went, the less checkpoints did. On such disks tenants wait mostly behind checkpoints, so the brake found them prompt and let repair go faster still. One node's arrears rose from 0.1 to 1.9 generations in 4 s, and all of that then fell due at once.
2. **A rebuilt block counted as a write that the checkpoint had to make,** though it is in its extent already. A checkpoint with some 1,500 writes to make took its work for 4,366, seemed far behind, and gave the disk 256 operations at once.

**Fix.** The clock adds an eighth, and subtracts nothing. A block that needs no write counts as 1/64 of one that does, which still spreads the thread's work. That holds for large writes and trims too.
Repair's own rules are as they were.

| build | p99 against its baseline | MiB/s |
| --- | --- | --- |
| as it was, the one run that was played to its end | 25.4 | 6.9 |
| the first cause mended | 2.00 | 4.7 |
| both | 1.78 | 4.4 |

The last two are one run each, of a debug build. [least-share.md](../least-share.md) has more runs.

**Tests.** In `a_rebuild_neither_puts_checkpoints_off_nor_makes_them_press_the_disk`, arrears were 1.38 generations and are 0.03. With only the first cause mended, the checkpoint kept 19 writes at the disk, where it now keeps 8, and 4 without repair.
`a_rebuild_does_not_run_away_on_disks_that_checkpoints_keep_busy` gave 24 times the baseline in the simulator and gives 1.46, while it copies 324 MiB where it copied 247.
It is the clearest of twelve cases that were tried. In nine others the old code gave 1.5 to 2.0 and the new 1.3 to 1.8. In the last two, at 3,100 and 3,400 requests a second, the old gave 11 and 29, and the new still gives 3.6 and 15.

**Cost.** A checkpoint counts its generation's blocks once when it begins. That was not timed.

**Wrong guesses.** Three later changes to the slices and to the counting of stalls were suspected, and none was needed to explain it. The trace first suggested that checkpoints were waiting for repair's own writes to land, but they were draining all along, too slowly.
A rule that held repair back for arrears would have hidden both causes.
