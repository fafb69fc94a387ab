# A brake that answers only to its own harm

*[A later page](late-requests.md) supersedes what this says of a last copy's rests, and finds why promise 5 was missed.*

**The problem.** The rate of a rebuild was a lottery: 0.5 to 40 MiB/s on the same flash at the same load. The brake held tenants' requests against a frozen figure that is made to err low, so noise and inherited load sent it to its floor.
Without a brake, p99 was 9 times its baseline on thin disks and 30 times behind narrow links. [One earlier brake](repair-brake.md) and one trial had all nodes pause together, which needs a common clock, and starved for want of requests to count.

## The design

- **A node answers for its own disk.** Nobody else gives that disk background work, so the node can pause alone and see what it is like without (`calm.rs`). No clock is shared, no message changed, and no pace is drawn towards another.
- **It measures time, and does not count requests.** If an operation takes longer than the limit, whatever came in its first moments was late too. So repair's own operations are probes, and an idle disk needs no stand-ins.
- **The pace rises steadily, and falls for each late moment beside background work** (`pacer.rs`). It rests where the disk is late for 0.3% of the time, and twice as often as in calm. A write meets three disks, so that makes the p99.
- **A narrow link shows in the pieces' own time on the way,** and a merge in the time of its entries. A discard has no least share, and rests for 300 times as long as it made the disk late.
- **A slice is what the disk moves in 0.4 of the usual p99,** up to 256 KiB, where it was mostly 64 KiB or less. A rebuild's checksum pages go in runs, a group has four chunks under way where it had two, and eight pieces may be unwritten where four could.
- **A last copy waits for no turn.** While it does no harm it keeps a longer queue. If the disk is late for over 1.5% of the time it rests, down to a third of the time, which is what it always had on a busy disk.

Gone are the yardstick and its tracking of the load, the stand-ins and their four excuses, the rule for recurring lags, and the telling of repair's pace. The floods' brake, the device's windows and the least share remain.

## On real processes

One big group was rebuilt on disks that the built-in injector limited,. Four or five clusters ran at once on 32 cores, in release builds without LTO, and every answer was checked.
The dead node's load was taken off, as in a large fleet. The incidents named `big-*` have the same disks and rates, but leave that load on. Only the two on weak disks have been played, on a crowded machine.
Each figure is MiB/s at the destination, and then tenants' p99 against its baseline. Bold ones miss.

**The finished brake,** with even checkpoints and paid merges and nothing else on 524804dc, ran in turn with that commit. Rebuilds were watched for 14 s, and the other rows for 10. Every run is given. The host was noisy in the older build's first.

| | 524804dc | now | target | p99 then | p99 now |
| --- | --- | --- | --- | --- | --- |
| fast disks | 313, 148, 165 | **239, 167, 283** | 450 | 0.9, 1.3, 1.3 | 1.2, 1.5, 1.3 |
| flash at 48% | 0.9, 2.7, 1.8 | **85, 83, 86** | 95 | 0.9, 1.1, 1.1 | 1.8, **2.1**, 2.0 |
| flash at 84% | 2.6, 4.9, 14 | **33, 32, 35** | 37 | 1.1, 1.1, 1.3 | 1.5, 1.5, 1.7 |
| weak disks at 70% | 1.5, 1.9, 2.0 | **11.0**, 13.5, **10.6** | 12 | 1.4, 1.3, 1.4 | 1.6, 1.7, 1.6 |
| no tenants: flash | 174 | **284, 312, 312** | 320 | | |
| weak disks | 40 | **71, 75, 72** | 80 | | |
| a last copy: fast | 358 | **525, 476, 506** | 700 | 1.2 | 1.2, 2.0, 1.8 |
| flash at 48% | 63 | **112, 129, 133** | 150 | 1.2 | 2.0, **2.1, 2.2** |
| weak at 40% | 17 | **29, 29, 29** | 40 | 1.7 | **2.7, 2.2, 2.4** |

**So promise 5 is missed** by a little on flash at 48%, and beside a last copy, where the older build kept it. Part of that is a lower baseline: on flash p99 goes from 2.1 to 4.4 ms, where it went from 3.3 to 3.7.
The disk's limit is 1.85 times the usual p99, which leaves too little for a slice and the way to the backups. The next trial is to lower it, and the 1.5% that urgent repair is allowed, on these rows. Fast disks gained nothing.

**Trial builds** ran once each, for 12 s. The older figures here are from another day's runs of the same rig.

| | 524804dc | target | first trial | second, on a noisy host | that with looser limits and deeper queues |
| --- | --- | --- | --- | --- | --- |
| fast disks | 1.5 to 328 | 450 | 285; 1.6 | 243; 0.6 | **65**; 1.1 |
| flash at 48% | 0.5 to 40 | 95 | 79; 1.4 | 67; 1.4 | 81; 1.0 |
| flash at 84% | 1.9 to 2.7 | 37 | 23; 1.3 | 22; 1.3 | 25; 1.3 |
| weak disks at 70% | 1.3 to 1.4 | 12 | 7.4; 1.4 | 9.7; 1.6 | 14.5; 1.9 |
| no tenants: flash, and weak | 176 to 193, and 40 | 320, and 80 | 147, and 57 | 249, and 68 | |
| a last copy: fast | 243 | 700 | 319; 1.0 | 371; 1.3 | |
| flash at 48% | 61 to 68 | 150 | 129; **2.2** | 124; 1.4 | |
| weak at 40% | 17 | 40 | 32; **3.2** | 31; **2.5** | |

The first trial is the first row of each table below. The second has the chosen limits. After it came the rests of a last copy, which were meant to answer the bold ratios, and the last three mends under "Wrong guesses".

**What stands in the way.** In the trials, on fast disks and on flash, the brake was mostly slack, at several times the pace in use. The device's window kept one or two slices at the disk, and each waited its turn behind tenants.
On weak disks the brake itself is the bound: looser limits met the target, at 1.9 times the baseline, but break the promise in the simulator, where every disk repairs at once.

## What was tried

These are **simulated** rebuilds of 119 MiB among nine nodes, one draw each. Every survivor both sends and receives, and inherits the dead node's load. Each cell is MiB/s in all, and p99 in the worst 10 s against its baseline.
[The patch](patches/own-harm-trials.patch) has the switches, and applies to 78d3bb9d.

| the disk is late at | slow disks at 7% | at 20% | at 60% | 1,000 operations a second, at 40% | at 70% |
| --- | --- | --- | --- | --- | --- |
| 1.5 times the usual p99, by each operation's own time | 15; 1.98 | 25; 1.81 | 10; 1.98 | 42; 1.54 | 35; 1.97 |
| 1.4, the same | 11; 1.79 | 25; 1.84 | 10; 1.96 | 42; 1.54 | 31; 2.00 |
| 1.4, and a longer queue while there is no harm | 9; 1.67 | 17; 2.06 | 15; 2.13 | 24; 1.83 | 8; 2.12 |
| 1.3, rising half as fast and allowing 0.5% | 10; 1.73 | 22; 1.91 | 7; 1.86 | 35; 1.59 | 21; 2.16 |
| 2.0, counting a record's wait for the append before its own | 10; 1.72 | 20; 1.81 | 9; 1.79 | 36; 1.58 | 5; 1.86 |
| the same, and the longer queue | 8; 1.61 | 12; 1.80 | 6; 1.65 | 19; 1.69 | 3; 1.82 |

We took the fifth, with 1.85 in place of 2.0. It is much slower in the last column, but only it keeps the promise there with any room. The failure alone gives 1.43 in that column.

| behind links of 300 Mbit/s at 7%, a piece is late at | for so much of the time | |
| --- | --- | --- |
| the usual p99 | 5% | 48; **2.90** |
| the same | 1% | 38; 1.94 |
| half of it | 5% | 26; 1.65 |
| 0.6 of it | 2% | 23; 1.54 |

With only 63 requests a second the last row gave 1.57 to 1.80 over four draws, and 1% gave 1.37 to 1.42 over three, at 12 MiB/s in place of 17. We took 1.2%. So behind narrow links repair is slower than under the old brake, which gave 30 at 1.60.

With the first row of each table, thin disks gave 9 to 11 MiB/s at 1.06 to 1.26, from 0.5% of their peak to 60%. Disks of 20 ms with ten requests a second gave 55 MiB/s at 0.91.

## Wrong guesses

- **That the window should widen whenever the brake is slack.** Larger slices then did their harm all at once, and the pace fell further than it had gained. Only urgent repair does that now.
- **That an append's own time is what tenants wait.** With one append in flight they also wait for the one before it, so up to twice as long.
- **That the least time for a block shows the disk's bandwidth.** On a busy disk small slices mostly wait, which made the next ones smaller: flash at 84% sank to slices of 16 KiB. The figure now ages by blocks moved, and not by operations.
- **That the links need no allowance for noise.** On a noisy host a fast disk's rebuild sank to 65 MiB/s for late pieces. One late piece now takes 5% off the pace, where it took 22%. The links still have no calm of their own to be compared with.
- **That a merge could have repair's larger slices.** Bystanders' p99 was 2.10 times its baseline. With half of those slices, and a tighter limit on its entries, it is 1.81.

**Not measured alone:** the runs of pages, the four chunks, the eight pieces and the discards. Groups of 20 GiB, a real disk and an aged store were not played. In an aged store pages alternate between their sides, so runs are shorter.
