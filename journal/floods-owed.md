# What floods are owed

**The problem.** Beside floods on flash, quiet tenants' p99 was 5 to 9 times its baseline, while one hot chunk on weak disks was held to a fortieth of what it could have had.
We expected that floods were charged too little for the disk's time. Counted in that time, a large flood is charged too much.

**The cause was fairness.** A flood was held back freely only while it got 1.75 times what the *busiest* quiet volume did. Under skewed load that volume has a quarter of all quiet requests, so each flood was owed more than the disks had.
The floods' brake sat at its floor, and their leeway undid it. They are now compared with the average quiet volume. A busy tenant that is taken for a flood still has twice its usual rate, and the rule for all floods together.

**A hot chunk** paid for an operation with each write, though its writes share their appends and their checkpoint's runs. A write to the same chunk as the last now takes only its blocks of the window, and of its gateway's credit.

These are **simulated,** one draw each of 4 to 6 s, by `examples/busy`. Each is what the floods got, and quiet p99 against its baseline. The chosen rows are bold.

| | eight floods of 4 KiB on flash at 48% | four of 1 MiB | one hot chunk on weak disks at 40% |
| --- | --- | --- | --- |
| as it was | 9,454 a second; 37 | 98 MiB/s; 5.9 | 672 a second; 1.18 |
| **against the average quiet volume** | 5,654; 1.68 | 44; 1.68 | |
| **a run pays for its blocks** | | | 1,189; 1.27, and over 30 s 1,865; 1.54 |
| a least window of 16 small writes | | | 2,569; 1.66 |
| one of 8, and an eighth of the old margin | 6,908; 3.0 | | |
| segments are never cut | | 114; 4.5 | |
| that, and an eighth of the old margin | | 91; 2.10 | |
| target | 2 | 190; 2 | 2,000; 2 |

A least window suits the hot chunk best, but scattered floods then cannot be held. The hot chunk gains slowly because the brake rises with each quiet request, and a weak disk has few.

**Large floods now get less than half of what they did,** and a quarter of the target. Their pieces are cut small and so are written twice, and checkpoints then take 61% of the disk.
Whole segments are written once, but the journal holds back every later record until one is in its place, so they passed twice the baseline even at the brake's floor.
The next step is to write a segment to its extent before its record is made, in the background's slices, so that only its own group waits.

## A least window for a long run

The hot chunk's 1,189 had been a lucky draw. Later changes moved it to 777, and its test asks for 1,000. With no reports of stragglers, seeds 0 to 2 gave 1,092, 936 and 1,272, so the test passes or fails by its draw.
[A patch](patches/hot-chunk.patch), **which is not applied,** gives the window a least size after 32 small writes in a row to one chunk. Scattered floods never earn it.

These are simulated. Each is writes in a second, and quiet p99 against its baseline. The first column has seeds 0 to 4, and the others seed 0.

| the least window | weak disks at 40% | at 70% | flash at 48% | narrow links at 30% |
| --- | --- | --- | --- | --- |
| none | 777, 1,066, 1,311, 1,053, 986; to 1.36 | 418; 1.38 | 7,686; 1.63 | 3,846; 1.45 |
| 8 writes | 993, 1,228, and 1,190 for seed 4; to 1.40 | | | |
| 16 writes | 1,693, 1,722, 1,786, 1,680, 1,721; to 1.59 | 1,195; 1.61 | 9,503; 1.62 | 3,697; **8.36** |
| **16, but one in 120 µs of the queue that floods are allowed** | 1,243, 1,616, 1,724, 1,352, 1,361; to 1.57 | 610; 1.48 | 7,418; 1.58 | 3,846; 1.43 |

A fixed size is beyond the brake's reach, and filled a narrow link. The patch has the last row's rule. It passes the simulator's tests of floods, but has met neither the seeds nor real processes.

## On real processes, only large floods changed

These are one run each, with 2634415c beside the new build, and four clusters at once on 32 cores.

| | before | now |
| --- | --- | --- |
| four floods of 1 MiB | 67 MiB/s; 4.0 | 49; 1.7 |
| eight floods of 4 KiB, played after those | 8,244 a second; 6.3 | 8,280; **5.7** |
| one hot chunk | 773 a second; 1.3 | **727**; 1.4 |

So the simulator lacks whatever bounds the last two, and that is not traced. Nodes lagged four to eight times in each of those runs, and the floods' brake takes no samples around a lag. Look there first.
