# twins-3: stalls still slow some rebuilds by more than half

**This bug is open,** though one of its causes has been mended. It is what is left of [twins-2](twins-2-a-paused-source-slowed-its-askers.md), and was found by running that bug's case on other draws. The rebuild always ended, so P48 holds.

**How it shows.** In the simulator, some disk or process of nine nodes stands still for 10 to 300 ms in every second. `a_rebuild_takes_little_longer_among_stalls` allows 1.5 times the calm time, and passes.
But 2 other draws of 24 were over that, with 33 s against 19 s and 25 s against 16 s.

**Cause.** In the one draw that was traced, disks hung, and their nodes' brakes fell for late appends and late tenants. Repair may be what hangs a disk, and a node cannot tell. A brake that overlooked it would put tenants at risk to save seconds of a rebuild.

**Test.** `a_rebuild_does_so_on_every_draw` is expected to fail. It tries draws until one shows it.

**One stall ended a start.** Attachments changed the messages of a cluster's first seconds, and so the draw of the ordinary test, which then took 1.52 times its calm time. A trace of every fall in pace showed one node whose
disk hung for 180 ms just after the rebuild began. Four appends had waited together. They halved its pace, as is meant, but each also counted towards the three late requests that end a brake's quick start.
That node then rose at a quarter of the others' rate, and finished last. Requests that waited together now count once.

| what counts towards the end of a start | the test's draw | draws over 1.5 times | worst | mean when calm; among stalls |
| --- | --- | --- | --- | --- |
| each late request, by how late it is (before) | 1.52 | 5 of 49 | 2.06 | 14.8 s; 16.6 s |
| the first of those that waited together, by how late it is | 1.53 | 1 of 16 | 1.53 | 13.2 s; 15.5 s, over those 16 |
| **each such time, once** | 1.30 | 3 of 49 | 2.07 | 14.5 s; 16.7 s |

We hoped that this was the whole cause, and over the first 16 draws it looked so. Over 49 the gain is within chance, so the ordinary test can still fail whenever a change moves its draw. The brake is to be replaced.

**Cost.** A start lasts a little longer where the harm is real. On disks that stall as they fill, the worst 10 s of four short rebuilds went from 1.10, 1.58, 1.10 and 1.12 times the healthy p99 to 1.22, 1.66, 1.11 and 1.16.
On slow disks and behind narrow links no figure of four moved by over 0.03. Four draws were too few: the true cost was far higher until [own-12](own-12-a-repair-hid-behind-its-own-lags.md) was mended.

**A false fall in load.** The fix of [busy-11](busy-11-a-rebuild-put-checkpoints-off.md) moved the ordinary test's draw, which then took 21.3 s when calm and 34.8 among stalls. In both runs one node had dropped to its least share, because it took its load to have [fallen by a third](busy-6-a-rebuild-keeps-the-limit-of-the.md).
It stayed there until it had 300 requests to go by, which took 8 s when calm and 16 among stalls. The load had not changed. Its figure from before was a mean over a spell that reached back into the filling of the volumes.
Now work counts only if quiet tenants' requests came within a second of each other around it. The draw takes 17 and 20 s, and six others took 19 and 22, 35 and 38, 21 and 22, 16 and 21, 32 and 32, and 18 and 21.
The test is `the_end_of_work_that_no_quiet_tenant_met_is_no_fall_in_their_load`. Why two of those draws are slow when calm was not traced.
