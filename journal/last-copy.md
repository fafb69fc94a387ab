# The repair of a last copy: what may hold it back, and who is blamed

A group on one copy takes no writes. Under load its repair [stopped for minutes](bugs/last-copy-a-repair-that-stopped.md). This mends the stop, and does nothing for its speed.

## What may hold it back

Three things did: the pacer, a share among floods, and the short queue that repair keeps at the disk. The pacer and the short queue were lifted while a node had a queue, and the debt came of that coming and going.

| option | two deaths among nine disks of 20 MiB/s: time on one copy; reads' p99 | the same at 200 MiB/s | every disk turns from 1 to 3 ms as two nodes die |
| --- | --- | --- | --- |
| as it was | 2.45 s; 3.5 ms | 0.35 s; 0.9 ms | 44 s |
| **no pacer and no share, but a short queue at the disk** | 2.45 s; 4.7 ms | 0.33 s; 0.8 ms | 14 s |
| the same, and the brake does not set the size of pieces either | 2.36 s; 4.9 ms | 0.33 s; 0.8 ms | 14 s |
| nothing holds it back (commit 2e634401) | 2.07 s; **425 ms** | 0.26 s; **60 ms** | 0.5 s |

These are single runs in the simulator. In the first two columns the load was 1,000 requests a second, whose calm p99 was 1.5 and 0.6 ms.

The last option was my first choice, since it also deletes the disk's own test for a queue. But every other tenant of those nodes would wait a hundred times as long for the whole copy, to save a seventh of its time. So the second was kept.
Its weakness is the last column: when a disk turns slower, repair's window there shrinks to its floor. That is slow, but it never stops. My first test of the brake slowed the disks, and so measured that window too. It now slows the links, with the same limit.

The pacer's debt is bounded as well, since other repair would otherwise inherit it: 17 s with nothing copied, in one simulated run. Charging nothing for such pieces would have mended only this caller, so the bound is in the pacer.
A source that had once left a question unanswered also stayed "silent" for the whole interval, so its pieces never again counted as urgent. Its next answer now ends that.

| other limiters | debt |
| --- | --- |
| the throttle on floods | it had no bound, since quiet writes are charged and never wait; it is now one gap of 50 ms at most |
| repair's share among floods | it fades with time, as all use does |
| the disk's rests, and a feed's replay | each is set afresh from one operation |
| the gateway's retries, and the transport's probes | they are charged only if they were allowed |

## Who is blamed

| option | verdict |
| --- | --- |
| wait longer than 2 s | A source can be silent for longer than any limit, and a stuck learner then costs more. |
| the learner says whom it waits for | One whose questions or answers are lost would say "the source" for ever, and never be replaced. |
| the primary excuses a learner whose question it holds | That is exact, but it cannot see a backup's queue. |
| **both: the primary goes by its own queue, and takes the learner's word about backups** | A learner that gets nothing from a backup asks the primary next, where the truth shows. |

An excuse stops the learner's clock, and does not set it back. Otherwise one that hears no answers would be excused afresh by each question that it repeats. It is given only as an acknowledgement arrives, so a silent learner gets none.
Only the chosen option was built. The monitor is unchanged.

A learner is still named only while a write waits, or the group is not active. And one that compares chunks for 2 s without fetching any still counts as idle.

## On real processes

Nine nodes had disks of 0.5 ms in memory, and 64 volumes sent 20,000 requests a second. Two members of a group of 2 GiB died a second apart, and each run was ended after a minute. The builds took turns, on six processors.
The machine was busy, with a load of 18 to 46 on 32 cores. 7c67ab9b was a release build, and the fix an unoptimised one (`opt-level = 1`), so the latencies compare badly. To fit in 12 GiB of memory,
the group had 2 GiB where the first report had 3, the volumes had 8 MiB each, and the dead nodes' disks were freed.

| build | longest write | substitutes given up |
| --- | --- | --- |
| 7c67ab9b | still waiting after 61 s, in three runs of three | 4, 4 and 4 |
| with the fix | 8.9, 10.5 and 9.9 s | none |

With the fix, the 1.5 million answers were linearizable, and every block read back right.

The change removes one rule from the scheduler and one share, and adds no constant or timer. It adds a field to a feed and one to an acknowledgement.
