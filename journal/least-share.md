# Repair's least share of the disk

**The problem.** On disks of 1,000 operations a second, a rebuild [sank to 0.3 MiB/s](bugs/busy-9-on-a-busy-cluster-repair-sinks-to.md), [kept a busy spell's limit](bugs/busy-6-a-rebuild-keeps-the-limit-of-the.md), and the repair of a last copy [swamped other tenants](bugs/busy-5-the-repair-of-a-last-copy-swamps.md).

**The rule.** The brake sets the share of the time for which repair has work at the disk, and never below 1/32. Slices grow with the queue that tenants are used to.
The rescue mode is gone, and so is the rule by which a repair that had once touched its floor stayed there. The share among floods and the haste of urgent repair remain.
We did not take [the draft with pauses](repair-brake.md), which changes messages and stalled on slow, idle disks.

These are **simulated** rebuilds, one draw each. Each cell is the time, and p99 in the worst 10 s against its baseline.

| design | 1,000 operations a second, at 70% | 20 MiB/s, at 60% | thin disks, at 20% |
| --- | --- | --- | --- |
| before | 291 s; 2.18 | 99 s; 1.97 | 6.6 s; 1.12 |
| 1/32, with a block in a slice for each 400 µs of p99 | 137 s; 2.00 | 111 s; 1.81 | 6.7 s; 1.14 |
| the same, but a fragment is charged as a whole operation | 357 s; 2.06 | 214 s; 1.79 | 5.2 s; 1.33 |
| 1/16 | 78 s; 2.15 | 71 s; 1.80 | 4.6 s; **1.85** |
| 1/32, with a block for each 200 µs | 78 s; 2.18 | 65 s; 1.86 | 6.7 s; 1.14 |
| **the same, five slices a second at least, and asking across gaps** | 33 s; 2.45 | 69 s; 1.77 | |

In the first column p99 was 1.7 to 2.6 times its baseline in the two seconds after the rebuild, so eight such disks miss promise 5 by themselves. The least share adds to that, which is its cost.

## Wrong guesses

- **That a last copy's own operations swamped tenants.** With one slice at a time, and rests between them, writes' p99 on real processes stayed at 63 to 80 ms. A trace then showed about 50 writes of a checkpoint at the destination's disk.
- **That tenants' p99 alone could size a slice.** On disks of 10 MiB/s such a slice took longer than the brake's limit, so a scrub stayed at the floor, and `a_scrub_takes_little_longer_among_stalls` failed.
  A slice is now also bounded by the least time that the disk has lately taken for a block. The table, and the runs on real processes unless they say otherwise, are from before that bound.
- **That this bound could hold everywhere.** On a busy disk that time is mostly queueing, and the first column's rebuild took 174 and 194 s. So it holds only where the usual p99 is under 6 ms. A disk that is both narrow and busy still gets slices that are too long; below 20 MiB/s that was not tried.

With the bound, `a_rebuild_takes_little_longer_among_stalls` took 21.9 s when calm and 32.9 among stalls, which is just over its limit. Requests that met one stall now count once against the brake.
After that, and other changes that moved its draw, it took 30.3 and 36.4 s, and the scrub's went from 42 and 51 s to 79 and 83. So the ratio improved because the calm run was slower, which was not traced. twins-3 stays open.

**A later run was far worse.** On 7fba3e09 the script of busy-9 rebuilt at 23 MiB/s, and p99 went from 35 to 1,700 ms. Before the least share it had gone from 35 to 60 ms. That of busy-10 gave 16 times its baseline. Each was one run, beside other tests. The first was [a fault in the pacing of checkpoints](bugs/busy-11-a-rebuild-put-checkpoints-off.md).

## After the pacing of checkpoints was mended

These are real processes of debug builds, on nine disks of 1,000 operations and 100 MiB a second, with one node killed. Each row is one run, and none had a wrong answer.
At 70% of their peak these disks already do 880 to 980 operations a second with all nine nodes up.

| case | processors | p99 before; during, ms | ratio | MiB/s |
| --- | --- | --- | --- | --- |
| 70%, with no rebuild, on the earlier build | its own | 35; 45 | 1.26 | |
| 70% | its own | 38; 67, and 53 once it was over | 1.78 | 4.4 |
| 70%, by busy-9's script | crowded | 80; 119 | 1.5 | 5.3 |
| half of the peak amid stalls, by busy-10's script | crowded | 95; 119 | 1.3 | |
| a load that falls, by busy-6's script, in its worst 15 s | crowded | 67; 142 | **2.1** | |

The crowded runs shared their cores with another cluster and with simulations. Their baselines are two to five times those of a quiet machine, which flatters their ratios, so they close neither busy-6 nor busy-10.
Fast disks, groups of 1 GiB, 80% of the peak, busy-7's script and `big-groups` were not played on this build.

These are **simulated** rebuilds, one draw each, with half of the requests writes. Each cell is the time, p99 in the worst 10 s against its baseline, and the same once the rebuild was over. They are from before the [false fall in load](bugs/twins-3-some-rebuilds-are-slowed-by-stalls.md) was mended.

| disks, and requests a second | before | after |
| --- | --- | --- |
| 1,000 operations a second, 855 | 49 s; 1.53; 1.01 | 32 s; 1.55; 1.11 |
| the same, 1,425 | 39 s; 1.60; 1.29 | 17 s; 1.46; 1.46 |
| the same, 1,995 | 138 s; **2.48**; 2.12 | 143 s; **2.48**; 1.90 |
| 20 MiB/s, 1,710 | 42 s; 1.39; 1.12 | 31 s; 1.43; 1.05 |
| the same, 2,850 | 64 s; 1.67; 1.23 | 51 s; 1.43; 1.14 |
| the same, 3,990 | 313 s; **2.16**; 2.08 | 315 s; **2.09**; 1.99 |

So where the promise is missed, the eight disks that are left give about twice the baseline with no repair at all.
