# A fleet that starts over a narrow link

This supersedes the fixed rate of [cold-start](cold-start.md).

## The problem

On 128 machines, 1,500 nodes and 1,000 gateways had not started after four minutes. On one machine the same happened once each monitor's link was held to 300 Mbit/s: at 524804dc the fleet
did not serve in 100 s, 2,634 links were closed, and 120 healthy nodes were down. Each process needed a map of 1 MB. The leader offered 250 MB a second, and trusted a round of the quorum to say that they had left,
but that round has a connection of its own. Queues overflowed, a closed link was taken for a death, and each cure was sent 2,500 times over the same link.

The simulator missed it because a port there was one queue, in which Raft did wait behind the maps. A port can now be fair, and `crates/sim/tests/starts.rs` starts a fleet over such ports.
With only the fair port added, 524804dc fails it: its start takes 29 s, a link has a queue of 24 s, and 14 nodes are blamed. It now takes 2.7 s, with a queue of 0.7 s and none blamed.

## The runs

These are of the whole shape on 32 quiet cores, with one lane for each gateway, in a release build without LTO. The fleet serves once every group is clean and a block has been read through every gateway.
Each figure is one run, in seconds. The second is a start after every process was killed. The host took up to 34 s of processor time from a run.

| build | Mbit/s | first start | again | |
| --- | --- | --- | --- | --- |
| 524804dc | 300 | not in 100 | | measured earlier |
| pacing, calm, the small map, followers | 300 | 35 | 40 | two leaders. In the restart one node served 22 s after the rest |
| the same without calm | 300 | 19 | | |
| the same without followers | 300 | 48 | | the nodes had their maps at 25 s |
| the same | unlimited | 19, 19 | 26 | two leaders in both first starts |
| with tickets once, and short boots | 300 | 41, 15 | 25, 44 | five sidelined in the first. In the last, one down and 462 groups changed |
| with Reno too | 300 | 15, 16 | 25, 24 | 18 with Raft in the same queue as the maps |
| the same without calm | 300 | 24 | 20 | 22 detours, and 3 groups changed |
| with a calm that also stops detours and sidelining, and lasts longer | 300 | **25, 15, 16** | **24, 23, 26** | one leader, and none closed, down or changed |
| the same, by `bench/shape` | unlimited | 14.9, 16.6 | | it counted two elections in each |

From the sixth row on the cluster was founded 3 s sooner, perhaps only because the script asked for its status sooner. The least for a first start is about 11 s: 3.5 s to launch, and 7.3 s for 820 MB over three links (computed).

## What each change gave

| change | its own gain |
| --- | --- |
| **Pacing** (`outflow.rs`). Only 150 ms of what the link has lately carried may be unacknowledged, by the kernel's count | No link was closed in any run. In an earlier trial nothing worked without it, and it did not suffice alone |
| **Calm** (`start.rs`). While two nodes in five wait for their first map, nobody is blamed for being slow | Not shown in seconds: without it three starts took 19, 24 and 20. It is kept for what it prevents: the slowest of those had 22 detours, and sent 350 MB more |
| **The small map** (`table.rs`). Groups travel as columns of bits | 1.0 MB became about 0.33. An earlier trial went from 90 s to 34 by that alone |
| A whole map in place of longer steps | After a restart the steps name every group, at about 1.3 MB (computed). Not timed alone |
| **Followers** (`referred.rs`), 64 askers at a time for each | 48 s without, and 19 to 35 with, in one build. The leader's link alone needs 22 s |
| **Reno** on the links | See the straggler, below |
| Tickets go to a lane once, when it has its map. A new cluster's boots go 256 to an entry, and are compared without a search | Together they ended the turns of 0.5 to 0.7 s before the founding, which had caused an election in three starts of five |
| A monitor that has applied a long entry gives the others three times as long | Not timed alone |
| Groups that become active after a power cut are settled in one entry | In the simulator, with 144 nodes, 240 gateways and links of 2 MB a second, the fleet served after 3.1 s and not 17.9, and no node was blamed until then, where eight had been. The same commit mended a start that was not noticed |

## The straggler was BBR

In some restarts one node held up its groups for 20 s after the links had fallen idle. `ss -ti` showed its link at `bbr:(bw:10368bps)` and `pacing_rate 12824bps`, after 58 retransmissions.
BBR had taken the heartbeats of an almost idle link for its speed. Links now ask for Reno, which every kernel has and any user may choose. No node straggled in the thirteen narrow starts since.
We had suspected our own protocol first: a lost map, a lapsed referral, or a missing ticket.

## Where the time goes

This is the second of the final first starts, and its restart. Times are of half, 90% and the last.

| | first start | again |
| --- | --- | --- |
| nodes serve | 2.0, 3.2, 7.0 | 10.8, 14.8, 16.8 |
| groups are active | 11.4, 12.8, 13.4 | 15.8, 17.1, 19.9 |
| the fleet serves | 15 | 23 |
| idle cores while maps flow | 1 to 4 | 0 to 8 |
| processor seconds of nodes, gateways and monitors | 254, 72, 24 | 438, 155, 37 |

So the machine is now the limit, and the links are 60 to 90% full. Half of the processor time is the kernel's.

**The last seconds** of earlier starts had three causes: the straggler; nodes that were put on leave, sidelined or routed round while the processors were full, and then served a probation of up to 20 s; and `ballast up`,
which asks for the status every 0.8 s. The first two are gone.

**Decoding the map** took 35 ms in each process. With the small map, `perf` gave these shares of all 32 cores over a start: 2.0% for the index of groups by node, 2.3% for the columns, 1.0% for deriving and checking roles,
and up to 3% for page faults, not all of which are the map's. That is 13 to 20 ms a process. The index has since been given a quicker path, which was not timed.
What is left comes from the size of a group in memory, which is about 120 bytes, or 8 MB a process.

## Three small faults that hid the rest

The figures are from trials of the same ideas on 524804dc.

| fault | cure | gain |
| --- | --- | --- |
| Each open on loopback searched `/proc` | Opens take turns, and look beside the descriptor that was last found. The order of processes is unchanged, so the same one is named | With no search at all, gateways went from 14 to 19 cores to 9 or 10 |
| A lane asked for its tickets at its first request, and shook hands after 50 ms | It asks when it has its map, and gives the leader a second for those | 30,000 handshakes became none, and the first p99 went from 1,900 ms to 3.1. It is now 3.9 ms by `bench/shape` |
| Each tick visited all 130 groups | Only unfinished groups are ticked, and the rest five times a second | Nodes went from 16.6 cores to 13.1. They now take 12.3 to 13.7 |

Glancing at the newest descriptors of many processes would be quicker still. We rejected it, since it could name a parent in place of the child that has inherited the socket.

## What is left

Each is of one run.

- **A start after a power cut, with 60,000 guests waiting, had not ended after about a minute,** when the run was stopped. That was before groups were settled in one entry. Steps under 16 KiB still pass the pacing.
- **Two turns are still long:** the founding takes 230 to 415 ms, and a restart's boots 480 to 540 ms. Both plan 65,536 groups. They are excused, and not short.
- **Opening 60,000 volumes takes 13 to 18 s,** though none is refused. The target is 6 s.
- **The leader's thread takes 0.6 of a core when idle, and 0.7 under load.** In a profile of the three idle monitors, two fifths of the samples were in the kernel's wake-ups and switches, and the passes over all nodes in each tick were a tenth.
  So the cure is to give the links to other threads.
- **At 10,000 requests a second p99 is 3.9 to 8.1 ms.** When the leader was killed it was 35 ms. **When that monitor came back, the fleet collapsed:** p99 was 1.7 s, and nine nodes were sidelined. This was not traced.
- With the default lanes of 32 cores, each of which had its own map, the start ended with a process gone. It was not traced, and memory is the likeliest cause.
- A starved monitor can still take the lead again and again.
- A node that dies during a start is dropped after 4 s in the simulator, since the fleet then counts as starved.
