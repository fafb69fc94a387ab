# A busy cluster as the scoreboard's ordinary setting

## The problem

The [scoreboard](scoreboard.md) played its incidents at 4,000 requests a second, on disks in memory, with groups of a few MiB. `7c67ab9b` met most targets there.
A stress test from outside then found waits of 9 s and rebuilds of 2 MiB/s, which needed only more load, slower disks and bigger groups.

## What was chosen

The 23 incidents named `loaded-*` have nine nodes with disks of 0.5 ms, 64 skewed volumes, three groups of 2 GiB, and 70% of the peak. They are played unless others are named.

| question | choice | why not the other |
| --- | --- | --- |
| Change the old incidents, or add new ones? | Add. | The old ones show that nothing has become worse, and each isolates one cause. |
| Which injector? | The one beneath the store. The harness gives a disk its latency again after a restart or a `heal`. | Through FUSE the peak was 72,000 a second against 118,000, in one run of each on 16 crowded cores. The injector would have set the pace. |
| Whose peak? | `--peak` gives every build the same. | With its own peak, a faster build gets more load and seems worse. |
| How is a rebuild's rate taken? | From the growth of the slowest node that was given a big group. | The whole cluster's rate depends on how many nodes share the work. A time to completion would need minutes at 25 MiB/s. |
| How is a last copy's rate taken? | The group's size over its tenant's longest wait. | Bytes copied count work that is thrown away. |
| What does a bursting neighbour keep? | The median time of a burst alone, over that among tenants. | Its rate is fixed, so it would always keep 100%. |

## The first figures

Each is **one run,** on 32 cores of an AMD EPYC, with release builds without LTO. Four clusters ran at once, on eight cores each. Big groups held 1.5 GiB, and the healthy window was 5 s.
Faults and floods were watched for 10 s, repairs for 25 s, and long absences, bursts and the boot storm for 65 s. `7c67ab9b`'s peak was 58,000 to 63,500, and both builds were offered 41,500 a second. No answer was wrong.

| incident | figure | target | `7c67ab9b` | `1d602248` |
| --- | --- | --- | --- | --- |
| `calm` | longest wait beyond the healthy one, in ms | 20 | 89 | 0 |
| `killed`, `paused`, `cut-off`, `hung`, `slow` | the same | 20 | 0, 164, 635, 46, 191 | 4, 22, 257, 0, 0 |
| `rolling` | the same | 20 | 2,443 | 217 |
| `two-slow`, `dead-slow` | longest wait, in ms | 300 | 8,683, 6,997 | 9,291, 1,814 |
| `one-copy` | seconds to a second copy | | 14.7 | 10.7 |
| `one-copy-target`, `one-copy-limited` | MiB/s | 700, 280 | unfinished, at 49 and 45 | 225, 192 |
| `rebuild`, `rebuild-rising`, `rebuild-target` | MiB/s for each destination | 25, 25, 130 | 20, 4.2, 40 | 2.9, 2.4, 2.9 |
| `return-5-target` | seconds until clean | 5 | 0.6 | 0.7 |
| the other three returns | the same | 10 to 80 | not within 20 s | not within 20 s |
| `flood-two`, `flood-eight`, `flood-bursts`, `flood-boot` | worst volume's p99.9 | 2x | 6.6, 5.1, 6.1, 2.2 | 1.2, 4.2, 9.3, 4.5 |
| the same | percentage that the flood keeps | 60 | 10, 17, 19, 95 | 7, 19, 13, 125 |

## What went wrong

- **Four clusters at once are too noisy for the targets on latency.** The healthy p99 ranged from 27 to 523 ms at 70% of the peak, and from 4 to 12 ms at 12,000 a second. So `calm` missed its own target, and a fault could score zero.
  Only differences of several times mean anything in that table. Play one or two at once for latencies. The two builds have the same brake, and still differ by 14 times in one rebuild.
- **The generator had eight threads on those eight cores,** and each stays awake before an arrival. It now has one for every four cores. What that gains has not been measured.
