# Lateness is judged where it is felt

## The problem

The [reflex](reflex.md) times probes by the leader's clock, so every queue on the way needs an excuse. On 128 machines the excuses won: the leader granted a leave or two in a second, and a silent host held everyone for 2.5 s.
On six machines it erred the other way, and groups were on two copies for 8.6% of the time. A later run, with [absences](absence.md), showed that the leader's link was full of the detector's own packets.
The leader then found 268 healthy nodes down, and changed over 3,000 groups, while a machine with a queue of seconds was never kept out.

**The reports are now made only in fleets of 256 nodes or more.** At first every fleet made them, and three older tests of the simulator failed. A cold start of 144 starved nodes went backwards, from 8,192 active groups to 7,043,
a hot chunk got 777 blocks a second and not 1,036, and a node under repair was kept out of its groups. All three pass without the reports. So the figures below for small fleets are with `always_names_stragglers`, which half of the seeds have too.
The cold start's failure is a warning for large fleets as well: [on separate machines](separate-machines.md#the-second-run) these leaves piled up.

Unless a figure says otherwise, it is from the simulator, where `examples/machines.rs` models hosts that stop their machines now and then.

## What was built

All of it waits for format 10, so a mixed cluster has the detector of 0.4.

| part | rule |
| --- | --- |
| `stragglers.rs` | A primary names the one copy that a write still waits for. A node names its own disk if that has finished nothing |
| `stops.rs` | A node that is named from two domains gets a leave, unless it answers before the roll call is over. Two nodes of a host bring in all of that host's. It comes back once it answers one ping before the next is sent |
| their budgets | A wait may spend in proportion to its length. So short stops raise the bar, and a long one is soon over it |
| `holds.rs` | A host that keeps stopping, four times as much as the median one, is out for 8 s. Its leave is never planned, since every plan goes to every process |
| `give_way.rs` | A slow node comes back if a group needs its place for one that has stopped |
| `worth.rs` | A node whose packets are only a little late gets no leave in its first second |
| from 256 nodes up | Delays are reported in arrears, there are fewer probes, and pings and inquiries are repeated less often. A verdict of silence needs 0.8 s without a heartbeat, and cures of stalls have a budget |

The roll call is the control. A node that is silent while a witness in each of its 130 groups answers is not waiting in a queue that all share.

## What each gained

Latencies are the median machine's, in milliseconds. Commas part the seeds.

**The model did not reproduce the failure on 128 machines.** With 30 machines, of which four are starved, the probes alone took p99 from 43, 43 to 12.5, 10.3. With the reports too it was 11.4, 10.6.
With 24 machines and a busy leader, in one seed, it was 12.6 by probes, 13.5 by reports and 12.0 by both. So what is shown is that reports and holds do the job when the probes are excused.
Either way about a third of the groups are then on two copies.

**Packets that are a little late.** Six machines each have spells, for a twentieth of the time, in which their packets take longer. At 1.5 ms that gives nearly the real run's figures, though the real cause is not known.

| delay | before: leaves in 16 s | on two copies | with `worth.rs`'s first form | on two copies |
| --- | --- | --- | --- | --- |
| 1.5 ms | 48, 47 | 9.1%, 10.3% | 11, 0 | 0.29%, 0% |
| 2.5 ms | 83, 95 | 15%, 20% | 38, 23 | **2.9%, 0.73%** |

That form only withheld a leave, so one hiccup still kept a node out for its whole spell: 1.3% on eight machines. Such a node now also comes back, and `tests/machines.rs` holds those eight under 0.5%.

**The leader's packets.** This is one seed of 256 nodes, with four of 32 machines starved, for 5 s.

| | probes | reports | pings, also the gateways' | p99 | longest once a host falls silent |
| --- | --- | --- | --- | --- | --- |
| before the rules for large fleets, and the prompt answer | 13,200 | 7,500 | 17,300 | 22 | 62 |
| as it is | 2,700 | 2,900 | 12,200 | 21 | **417** |

The last figure misses its target of 100 ms over the calm 58, and was not traced. A quarter of that host's groups have a held member, which must give way first. Recalling it at each tick, and not only on a report, did not help.

**The scoreboard's shapes,** on nine fast nodes, for 4 s and one seed. `examples/gray.rs --lose` takes one kind of evidence away. Each figure is the longest wait.

| | probes | reports | both |
| --- | --- | --- | --- |
| a disk hangs; a pause; a death | 5; 5; 4 | 12; 14; 14 | 5; 5; 4 |
| a slow link | 5 | 15 | 5 |
| a hang after two mild disks | 7 | 999 | 8 |
| stalls each second | 7 | 273 | 7 |
| a hot node, and its time on two copies | 39, 37% | 22, 0% | 23, 19% |
| sick nodes that were sidelined, of six | 5 | 0 | 5 |

**So the probes have not lost, and stay.** They are quicker in a calm fleet, see a disk that is only slow, and make every sidelining. The middle column is unfair in one way: a disk that has stopped is cleared by a probe, so there it never came back.

## What failed

- **A leave for any wait that two had reported.** In a crew whose thread was two thirds full, a slow disk was then never sidelined. A wait must now last 10 ms, and eight usual acknowledgements.
- **No excuse at all.** Where the network was the limit, the busiest node's queue passed for a stop, and p99 after the overload was 54 ms against 14. A small fleet that is overloaded now leaves it to the probes. A large one has only the bar above.
- **A node gave way only until its leave was closed.** In a group that had been pinned it was not yet promoted then, and went again at once. A write waited 1.6 s.
- **A held host came back with a clean record,** and p99 was 20 ms, since it took long to be held again.

## What is left

- `on_slow_disks_at_four_fifths_of_their_peak` in `promise_five.rs` gave 2.01, where under 2 is asked. With the reports lost it gave 1.98, and another seed gave 2.17 and 2.15. Those disks are near 2 with no repair at all.
  Leaving out the reports of a stopped disk [did not help](late-requests.md#weak-disks-at-four-fifths-of-their-peak), and the test is again expected to fail.
- Of the rules for large fleets only the verdicts have tests. The budget for cures has not been provoked at all.
- Sidelining still rests on the leader's timings. On four real machines it took all the nodes of one that its host starved.
- A host's roll call pings nearly every node, and heartbeats and check-ins are as frequent as ever.
- A leave that the probes keep open for 2 s, or a death of 10 s, is still planned group by group.

## What the reports cost a small fleet under load

This is `bench/shape steady --share 0.032 --rate 64000 --size 8M --disk-size 32G --crew 4` on 32 cores, without LTO, in three alternate runs. The later build had the reports in every fleet, and crews with further threads.

| | 2634415c | with the reports |
| --- | --- | --- |
| p50, ms | 19, 1.4, 2.3 | 3.6, 2.2, 3.4 |
| p99, ms | 159, 6.1, 14 | 39, 17, 41 |
| cores' wait for the host, s | 23, 0.9, 18 | 1.2, 1.2, 1.3 |
| processor µs for a request | 284, 289, 286 | 306, 314, 309 |
| messages of peering in a second | 3,000, 2,500, 10,200 | 17,600, 11,000, 16,200 |

So on a quiet host the tail was three to seven times that of the one quiet earlier run. The peering points to needless leaves, but twice as many threads waited for a core, which points to the crews.
**Whether confining the reports has mended it is not known.** In the six runs that were to show it, the host took 18 to 20 of the 32 cores, and neither build kept up.
