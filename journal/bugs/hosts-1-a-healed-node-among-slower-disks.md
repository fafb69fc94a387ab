# hosts-1: a healed node was kept out when every disk had become slower

**This bug is mended.** It broke P62. The fix of [core-2](core-2-probation-on-a-starved-fleet.md) caused it, and an independent tester of that fix found it.

**How it showed.** One disk of five stalled and was sidelined. It healed as every disk began to take 15 ms. It was then just like the others, but 76 s later it was still out, and 153 of 256 groups had two copies. Before that fix it was back in 20 s. No data was harmed.

**Cause.** A probation did not end while the disk seemed slow, and slow was measured only by the fleet's past. That takes minutes to follow a rise.

**Fix.** The limit also allows twice what the quickest quarter of the disks take now (`Limits::for_return` in `health/trials.rs`). The median would not do: a shortage of processors raises it, which was a cause of core-2.

**Test.** `a_healed_disk_returns_though_every_disk_has_become_slower` fails without the fix. The test of core-2 is unchanged.

**Cost.** Where a shortage makes three quarters of the disks seem half as slow as a sick one, that one can pass its probation. Where most disks have become slower but a quarter have not, a healed one among the slower still waits for the fleet's past to follow, or for `node readmit`. Both are reckoned, not measured.
