# own-7 (narrowed): repair's limit crept up from its floor

**How it showed.** In `rebuild-weak-60` the worst volume's p99 was 2.3 to 2.8 times its baseline.

**Cause.** With repair at its floor, the brake's limit became 1.1 times what tenants saw. The pace then rose, fell back, and left a higher figure behind each time. The nodes' usual p99 went from 9 ms to 17, and repair ran at four times its floor.

**Fix.** That limit is now 0.9 times what they see, which keeps repair at its floor. Only when it has reached three times their earlier p99 does the old margin apply, so that a great rise in load does not hold repair down for good.

**The returning node.** The [earlier fix](node-6-own-7-the-brake-rested-above-the-promise.md) loosened two tests, which have their limits again: 2.8 s, and 1,000 pieces. A repair's pace rises four times as fast until three requests have been late,
and late stand-ins do not count in its first 100 ms. The return took 3.5 to 10.6 s on four seeds, and takes 2.2 to 2.4 on twelve. A higher starting pace gave up to 150x behind narrow links, and a gain of eight 2.8x on thin disks.

**Tests.** `repair_stays_at_its_floor_if_only_that_keeps_the_promise` and its converse, `a_start_ends_below_where_the_pace_rests`, `what_is_late_in_its_first_moments_does_not_slow_it`, and the two that were restored.

## Every run

These are real processes, built without link-time optimisation. Up to four clusters ran at once, each on 8 or 16 cores of its own. None had a wrong answer or an error, and nobody was sidelined. Some were cut short or lengthened.

| `rebuild-weak-60` | worst volume | worst window | complete after, s |
| --- | --- | --- | --- |
| as it was | 2.55 | 2.79 | 175 |
| counting requests during lags | 2.55 | 2.87 | 163 |
| never leaving the floor; the same, counting lags | 2.31; 2.04 | 2.78; 2.39 | not in 200 |
| never leaving a floor of 0.03 | 1.68 | 1.84 | not in 120 |
| a margin of 1.0; of 0.9 | 1.76; 1.66 | 1.84; 1.73 | not in 300 |
| 1.0, and 1.1 beyond 2.5 times the earlier p99 | 2.22 | 2.59 | 215 |
| **the finished code** | 1.61; 1.45 | 1.74; 1.55 | 533; 546 |
| with learners, but no copying | 1.51; 1.63 | 1.49; 1.69 | |
| once the repair is over | 1.62; 1.37 | 1.86; 1.46 | |
| at 50%: as it was; never leaving the floor | 1.23; 1.42 | 1.77; 1.82 | not in 80 |
| at 40%: the same | 1.15; 1.17 | 1.17; 1.22 | not in 80 |

The first three rows ran while the host took most processor time. The third shows that the floor alone can miss then.

| incident | worst volume | worst window | MiB/s | complete after, s |
| --- | --- | --- | --- | --- |
| `rebuild` | 1.33 | 1.63 | 79 | 121 |
| `rebuild-60` | 1.50 | 1.58 | 55 | 67 |
| `drain-60` | 1.45 | 1.58 | 93 | 41 |
| `add-60` | 1.23 | 1.31 | 52 | 71 |
| `rebuild-weak-20` | 1.44; 1.58; 1.53 | 1.51; 1.64; 1.62 | 8.6; 7.2; 8.2 | 75; 90; 79 |
| `rebuild-thin-20` | 0.80; 1.11; 1.14 | 1.82; 1.52; 1.51 | 5.8; 5.9; 5.9 | 180; 179; 177 |
| `rebuild-narrow-20` | 1.21 | 1.54 | 5.8 | 195 |

The last three had the new start, with margins of 1.0 and 2.5 where the finished code has 0.9 and 3.

**Cost.** `rebuild-weak-60` takes three times as long, and misses its target of 300 s. Any repair stays at its floor while tenants take between 1.7 and about 3.3 times their earlier p99, whatever the cause.

## What is left

**Stalls.** `rebuild-stalls` with the node killed and no rebuild at all, on volumes of 128 MiB for 60 s, gave 10.2 and 49.5 for the worst volume. A group of two cannot drop a member, so no pace of repair can mend that.

**Weak disks at 80%.** The busiest are full with tenants' own work already at 60%. At 80%, in the simulator, a repair that never left its floor gave 2.34 and 2.46, and p99 was 2.03 and 2.73 times its baseline in the two seconds after it had ended.
`on_slow_disks_at_four_fifths_of_their_peak` is still expected to fail.

## Attacked

**The finished code,** as of `5c6fd12a`, with three clusters at once on ten cores each. None had a failure, and nobody was sidelined. Promise 5 held in all six.
The weak disks miss the scoreboard's own target of 1.5 for the worst volume. The thin disks' healthy p99 is two to three times that of earlier runs, which flatters their ratios.

| incident | healthy p99, ms | worst volume | worst window | MiB/s | complete after, s |
| --- | --- | --- | --- | --- | --- |
| `rebuild-weak-20` | 3.3; 3.1; 3.2 | 1.58; 1.57; 1.63 | 1.66; 1.67; 1.64 | 8.9; 7.2; 8.5 | 73; 90; 77 |
| `rebuild-thin-20` | 5.9; 7.4; 5.5 | 0.94; 0.82; 1.09 | 1.41; 1.10; 1.44 | 4.9; 5.1; 5.1 | 212; 207; 206 |

**A load that rises after the failure.** Nine simulated weak disks held 768 MiB of volumes at 1,140 requests a second, and the rate changed half a second after the kill. Each pair is the old margin and then the new, on one seed.
Every repair ended. A group on one copy got its second no later than before, but the rest took up to 2.2 times as long.

| nodes killed | requests a second | no group on one copy after, s | clean after, s | p99 against its baseline |
| --- | --- | --- | --- | --- |
| 1 | 1,140 | | 38; 38 | 1.57; 1.57 |
| 1 | 2,000 | | 101; 157 | 1.88; 1.69 |
| 1 | 2,800 | | 105; 125 | 3.74; 3.59 |
| 2 | 1,140 | 7; 7 | 101; 227 | 2.44; 1.54 |
| 2 | 2,000 | 10; 10 | 177; 265 | 4.70; 3.40 |
| 2 | 2,800 | 8; 8 | 146; 162 | 724; 678 |

No run separated the share of the higher load in those ratios from repair's. The two restored tests have the limits that they had before they were loosened.
