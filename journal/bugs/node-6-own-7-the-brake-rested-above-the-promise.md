# node-6 (mended) and own-7 (narrowed): repair's brake rested above the promise

*[A later page](own-7-the-floor-crept-up.md) supersedes what this says of own-7 and of a returning node.*

**How it showed.** The worst volume's p99 was 2.45 to 2.89 times its baseline in `rebuild-weak-20`, and 2.44 to 2.98 in `rebuild-thin-20`. In the simulator, a flood seven seconds before the failure gave 4.46.

**Causes and fixes.**

1. The brake's limit was 1.55 times a *level* that could be three times the usual p99, and a burst raised it for half a minute. The level is gone, and so is the higher limit for urgent repair.
   The limit is 1.7 times the usual p99, which now errs low: it is the lower quartile of recent batches, and never more than the latest. Floods' brakes go by the same figure.
2. The quick start outran the signs of harm, and then held the pace up. It is gone, with its four constants.
3. Where requests were few, repair's own pieces stood in for them only when they were prompt, and so outvoted them: 2.3x behind narrow links. Late pieces and late appends now count too.
4. A failure makes every node retain entries, and the fresh memory was moved into huge pages at up to 40 a second, each of which holds the node up. `rebuild-60` and `add-60` had a p99 of 12 ms for their first seconds, with repair at its floor.
   After each page the thread now pauses for a thousand times as long as it took. Their worst windows went from 3.97 and 4.48 to 1.39 and 1.50, in runs of 14 s.

**Tests.** In `promise_five.rs`, `a_flood_that_is_over_does_not_loosen_the_brake` (4.46 before), `with_few_requests_behind_narrow_links` (2.30) and `on_slow_disks_at_three_fifths_of_their_peak` (2.02).
In `heap.rs`, `a_heap_that_has_grown_is_moved_one_page_in_a_period`. The test of a returning node allowed 3 s, which only the quick start could meet. It now allows 5, with the same limit on p99.

## Every run of the finished code

These are real processes on 32 cores, built without link-time optimisation. Most ran two incidents at once, each on its own cores. No run had a wrong answer or an error, and nobody was sidelined.
In those marked *disturbed* the host took processor time, and a healthy p99 that is far above the others' flatters the ratios and the rate.

| incident | healthy p99, ms | worst volume | worst window | MiB/s | complete after, s |
| --- | --- | --- | --- | --- | --- |
| `rebuild-weak-20` | 3.4; 3.1; 3.4 | 1.53; 1.60; 1.59 | 1.60; 1.67; 1.64 | 8.6; 8.0; 9.0 | 76; 82; 72 |
| `rebuild-thin-20` | 2.6; 1.6; 2.3 | 1.16; 1.25; 0.81 | 1.75; 1.65; 1.08 | 6.3; 6.8; 6.9 | 168; 157; 156 |
| `rebuild-narrow-20`, disturbed | 5.2 | 0.72 | 0.88 | 17 | 75 |
| `rebuild` | 2.1 | 1.28 | 1.46 | 81 | 117 |
| `rebuild-60`, disturbed | 7.5 | 1.30 | 1.34 | 120 | 33 |
| `drain-60`, disturbed | 11.2 | 1.33 | 1.45 | 106 | 36 |
| `add-60`, disturbed | 7.2 | 1.09 | 1.75 | 33 | 99 |
| `rebuild-weak-60`, disturbed | 10.6 | **2.58** | **2.83** | 3.3 | 156 |
| `rebuild-stalls`, disturbed | 7.9 | **2.77** | **14.7** | 57 | 71 |
| `rebuild-60` again | 5.3 | 1.41 | 1.47 | 51 | 70 |
| `drain-60` again | 4.1 | 1.48 | 1.55 | 88 | 43 |
| `rebuild-weak-60` again | 11.6 | **2.27** | **2.51** | 3.5 | 152 |

The first `rebuild-weak-60` was allowed 600 s and the second `drain-60` 100 s, which neither needed. The runs at 60% had 22 or 24 cores; on all 32, earlier builds had a healthy p99 of 2 to 3 ms, and we have not shown that the cores are the whole difference.

Short runs on the way there, with all but the third fix, gave these worst volumes and windows, on a calmer host. With a limit of 1.55: `rebuild-60` 1.39 and 1.39, at 13 MiB/s; `add-60` 1.48 and 1.50, at 7.5; `rebuild-weak-60` 1.60 and 1.63, at 1.5; and its twin with no rebuild 0.99 and 1.00.
With 1.7: `add-60` 1.60 and 1.67, at 13; `rebuild-weak-20` 1.58 and 1.59; `rebuild-thin-20` 1.39 and 1.73. Before healthy nodes ceased to be [sidelined](monitor-5-a-verdict-needs-a-second-opinion.md), `rebuild-weak-60` gave 7 to 10, and its twin 7.

## Cost

Repair under load is slower. `rebuild` ran at 81 MiB/s, where f446d5b gave 263. In the simulator, short rebuilds at a fifth of the peak went from 96 to 71 MiB/s on the usual disks, and hardly changed on weak or thin ones.
Additions went from 94 to 27 on the usual disks, from 12 to 5 on weak ones and from 7 to 2 on thin ones. A node that returns after 40 s was clean in 1.8 to 2.1 s, and now takes 3.6, 3.6 and 10.6 on three seeds.
A noisy machine slows repair more than it did. A busy daemon takes minutes instead of seconds to gather its heap; its peak speed was not measured again, nor were real floods.

## What is left of own-7

`rebuild-weak-60` still misses. Where the remaining disks can barely carry three copies, that alone nearly doubles p99. The twin with no rebuild does not show it, since it leaves a third of the groups on two copies, and so gives no disk more to write.
In the simulator, on weak disks at 60% of their peak, p99 is 1.87 to 1.93 times its baseline in the repair's worst window, and still 1.74 to 1.87 once the repair is over (four seeds). The busiest disks are then 96% busy with tenants' own work.

The rest is repair's. If tenants are late at the brake's floor, what they see becomes the usual, or a rise in load would keep repair at its floor for good. The two real runs went at over twice the floor's rate, with 72 and 87 lags, which the brake disregards.
A run of 45 s at the floor, with isolation off, gave 1.86 and 1.99 at 1.4 MiB/s, which would not end within the incident's 300 s. What is left to try is a lower `LIMIT_AT_FLOOR`, and counting the lags that come while repair runs.
`on_slow_disks_at_four_fifths_of_their_peak` is expected to fail. A group that is down to two members also feels each stall whole, which is what `rebuild-stalls` shows.
