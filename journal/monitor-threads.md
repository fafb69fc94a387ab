# The monitor's threads

This takes up the fronts of [a draft](drafts.md), without its quicker elections, and supersedes the excuse for long entries in [narrow-link](narrow-link.md).

## The problem

With 1,500 nodes and 1,000 gateways, the thread that orders a monitor's work took 0.5 of a core idle and 0.7 under load. Two fifths of that were the kernel's wake-ups.
The founding held every monitor for 230 to 415 ms, and a restart's boots for 480 to 540 ms, against an election's timeout of 400.

## The runs

These are of `bench/shape` at the whole shape, on 32 cores, in a release build without LTO. Each is one run. The first two had `perf` on the ordering threads, and the first lost 450 processor seconds to its host.

| build | the ordering thread: idle; under load | the busiest other thread | start; restart, s | the longest turn, ms |
| --- | --- | --- | --- | --- |
| 1d4a067a, earlier | 0.50; 0.66 to 0.75 | 0.20 | 23 to 29; 35 to 37 on narrow links | 540 |
| fronts | 0.18; 0.24 | 0.17 | 53; 27 | 436, at the founding |
| with long entries apart, and fewer passes | 0.15; 0.18 | 0.18 | 24; 19 | 1,022, in a monitor that came back; none at the founding |
| the same | **0.11; 0.15** | 0.18 | 11 | not logged |
| all of this page, with pools, on a host that took 125 s from this run and the next | 0.15; no figure | 0.15 | 27.5, with one node down | not logged |
| the same, on links of 300 Mbit/s | | | 20 | **under 100,** through a power cut too |

The last builds also have a change that spares gateways polling in a start, so the starts' gain is not this page's alone.

## Fronts

Up to four threads have the links of nodes and gateways. They do TLS, decoding, shares and tickets, and watch the bulk on their own links.

| question | chosen | the other way |
| --- | --- | --- |
| who answers polls and sends steps | The sequencer, from batches. That takes it 6 ms a second, and every check of a peer's history stays in one place | The draft's fronts did, with a ring of steps each and rules for which polls they may answer |
| when routine messages are passed on | At once, until a front has passed on more than 100 batches a second. A small fleet's timing is as it was | Once in a tick, as in the draft, where it upset tests that had passed by luck. Here two transcripts changed their order |
| how the leader knows that a front has read | It asks those that have not reported, in each tick and before a probe runs out. Its clock stands still while one is a tick late | Fronts that report by their own timers say nothing of the moment that matters |
| who shakes hands | One thread, as before, so its limits on strangers are unchanged | One for each front |

## Work that grew with the fleet

These are milliseconds a second of the ordering thread under load, from the profiles of the second and third rows.

| what | before | after | the cure |
| --- | --- | --- | --- |
| looking up every opened volume four times a second, to forget deleted ones | 33 | under 3 | only once most of the list is stale |
| passes over all nodes for verdicts, each with a search of the map | 34 | 5 to 8 | two ordered lists are walked together, and calm nodes are passed over |
| a pass over all groups for stranded ones | 5 | under 3 | not while all are at rest |
| hearing messages | 65 | 64 | none. It is mostly cache misses in ordered maps |
| the leader's probes, without their wake-ups | 29 | 24 | none here |

A welcome's list of writers looks at every open volume, and was found again in each epoch while any node was booting. It is now found once for each entry that boots one. That was not timed.

## Long entries

| option | outcome |
| --- | --- |
| give the other monitors longer after one | What there was. It only hid the turn from Raft, and is gone |
| plan faster | Not built. It would have to be ten times faster, on any machine |
| plan in slices | Not built. Nothing could read the state meanwhile |
| apply it on the second copy of the state, and swap the two | Chosen. The copy already follows the log for the planner, so a large cluster does no more work in all, and needs no new format |

The sequencer guesses from an entry's commands whether it plans 8,192 groups. If the other thread is still busy after 500 ms, it applies the entry itself, since verdicts wait behind it.
A monitor that came back took a second over one turn, for the entries of 60,000 opens. A turn now applies 128 KiB of entries at most.

No seed has a map large enough for that. So [a patch](patches/monitor-threads-stress.patch) made nearly every entry long, had jobs take up to 700 ms, and held fronts at random. 450 seeds passed with it, restores and snapshots among them.

## Welcomes after a power cut

On 128 machines, with 60,000 volumes open, about five nodes a second began to serve, lowest numbers first. The monitors' logs of that start were not kept, so three likely causes were mended together.

| cause | cure |
| --- | --- |
| A welcome is about 360 KB, so 1,500 come to two thirds of all the maps (computed) | While over 32 MiB of them wait, each lane is named with one run that spans its volumes, which takes 10 KB |
| The lowest number went first, and a node that asked again was owed another | They go in turn |
| The pacing began with one message at a time, and grows only if that takes under 150 ms | Three are always allowed. **Where one takes longer than that, it still does not grow.** Timing a lone transfer would show the network's delay, but one lost packet would then allow a long queue |

With a tenth of the fleet, 40,000 volumes open and links of 30 Mbit/s, every node then served within 3 s of the entry that booted it, where the exact welcomes alone need 10 (computed).
That was one run of a development build on four crowded cores. Its guests took 102 s to reopen, and 9,872 times a gateway hung up on one that was 30 s late with its own part of the handshake.

**The whole shape now comes back from a power cut with 60,000 guests waiting,** on links of 300 Mbit/s. In one run half had read after 38 s, 90% after 63 and the last after 71, against a target of 60.
None was refused, and there was one leader. But four nodes were found down, and one was sidelined. All had booted after 5 s, and they began to serve between 4 and 21 s.

## What failed

- **Two fronts that looked at their links at different moments sent faster,** and a test of welcomes saw 8.4 MB in 10 ms where it allows 7. We blamed that, had them look together, and saw 9.1.
  Bulk grew by half every 2 ms, so the test had passed by where its count began. It now grows by an eighth.

## What is left

- A monitor that starts still loads its snapshot in one turn, and packing a whole map takes about 40 ms (estimated from the profile).
- Opening 60,000 volumes keeps the ordering thread three quarters full for 12 s. A fifth of that is deciding, a fifth applying, and a sixth sending Raft's many small messages.
- A calm fleet exchanges about 29,000 packets a second with the leader, TCP's acknowledgements included (computed). That matters more than this thread on a network that charges by the packet.
  Half as many heartbeats would save 6,000, but every threshold of liveness rests on their rate. One link for a crew would save more.
