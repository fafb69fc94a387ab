# The leader times nobody

**The problem.** The leading monitor probed suspects from the busiest thread in the cluster, and then had to guess whether each delay was its own. Its grace for overload could also hide a sick disk:
with two members of a group 50 ms slow at 70% of the peak, requests waited 5 to 9 s. [gray-failure.md](../docs/concepts/gray-failure.md) has the design that replaced it.

Deciding who is slow went from 3,271 lines and 95 constants to 2,529 and 67. The monitor's part went from 2,210 and 77 to 987 and 32. That is less of a cut than we meant: the node's part grew.

## The two side by side

In the simulator, by `examples/gray.rs --seeds 2 --seconds 20`, with the worse seed shown. The old figures are of 18a2e2fb, so they also lack leaves. Each cell is old, then new.

| | fast disks | every third disk an older model | a crowded host |
| --- | --- | --- | --- |
| a pause: the longest wait, ms | 6, 4 | 12, 7 | 11, **16** |
| a stall of a second: the same | 5, 3 | 10, 7 | 9, **12** |
| a stall each second: the same | 7, 5 | 12, 11 | 15, **19** |
| a hot chunk: time on two copies | 21%, 0 | 43%, 0 | 45%, 0.01% |
| a hot chunk: the longest wait, s | 1.3, **2.4** | 1.6, 1.3 | 1.4, 0.9 |
| every link loses 0.5%: time on two copies | 0.57%, 0.14% | 0.23%, 0.05% | 0.20%, 0 |

Neither sidelined a healthy node. The old one wins on a crowded host, because it allowed for hiccups only under load. Its needless lags also shed some of a hot chunk's load.
The other shapes were compared only in the first draft, on fast disks.

On real processes, three runs each of 4 or 5 s, with three or four clusters at once on 32 cores and no LTO. The new build was a draft, which waited out twice the hiccups, at both the accuser and the witness.

| | 7c67ab9b | the draft |
| --- | --- | --- |
| two slow at 70% of the peak: the longest wait, ms | 4,687, 52, 49 | 106, 104, 77 |
| both sidelined after, s | in no run | **3.1**, 2.6, 2.6 |
| the other volumes' p99 | 197x, 1.2x, 1.1x | **3.0x**, 1.4x, 1.7x |
| one dead and one slow: the longest wait, ms | 208, 52, 39 | 173, 50, 40 |
| sidelined after, s | 0.8, 0.7, 0.7 | **2.8, 2.8, 2.8** |
| a pause at 70%: the longest wait, ms | 90, 42, 40 | 59, 33, 33 |
| a pause at light load | 16, 9, 11 | **20, 17, 14** |
| a hung disk at light load | 22, 13, 13 | 19, **16, 15** |

So **the target of 5 ms is missed there, and light load was worse than before.** That machine's healthy waits reach 3 to 10 ms, and we take the allowance for those to be the cause.
A stall must now outlast one and a half hiccups, and a silence one. A slow disk that a group must keep now counts double. Neither change has been measured on real processes.

`examples/sick_fleet.rs`, on a draft with 150 nodes and 25 stalls a second for 20 s, sidelined the five sick disks within 3.6 s, and no other. Its p99 was 1.17 times the healthy one. It has not been run at 1,500 nodes.

## Choices

**How does a node tell a queue from a stall?** An operation's clock starts only when all that were ahead of it have finished, so load cancels out. Allowing time for each operation ahead was not built:
on a parallel disk of 0.5 ms it would allow 16 to 50 ms (computed). We kept one part of the old detector, which lets a disk that is in doubt run empty and then times it.

**How does it know that all are slow?** Each pong says how things are at its sender, so the roll call is also the comparison.

**What do primaries compare?** An acknowledgement says how long it waited for the disk. What is left is the link and the processor, so hot disks and older models need no excuse there.
The leader counts the distinct *moments* at which answers were late. A pause ends at one moment for all who waited, and a lossy link is late again and again.

**How many accusers?** With any two in two domains, links that all lost 0.5% left groups on two copies for 89% of the time. We then asked for three, and also let a node return more often. It is now 0.14%.
The two were not measured apart. Witnesses are asked because with one write in flight, or a silent primary, no second primary would ever notice. Under reads alone, a node's own pings find a slow link.

## Wrong guesses

- **"Comparing with a control makes excuses needless."** On links at twice their capacity, requests were sent again 1.36 times each, against a limit of 0.1. A control is often quick by chance.
  Allowing for jitter gave 0.71, and for the median transit beyond an unloaded ping 0.30. It took a fleet-wide rule to reach 0.04: while a third of the nodes report long waits for processors or the network, one leave is granted in 5 s.
  A starved cold start needs it too, and from the moment that most groups are peering. Without it, active groups fell by 900 to 1,400 of 8,192. So one excuse stays, but the nodes report it.
- **"Any acknowledgement shows what is usual."** A leave's no-ops are tiny. They pulled the medians down, which led to the next leave.
- **"Peers should report how much slower they are than their past."** A restarted node has no past, so among disks that had all turned slow it made the others look sick. They report the time itself.
- **"A disk under load will sometimes be idle."** One that was three times slower never was, and went unnoticed. A disk that does nothing promptly for 0.7 s is now emptied and tried.
- **"A sick link shows in the comparisons."** At 20% loss each late write led to a leave, whose new interval threw the timing away. A node now counts each leave that it did not ask for.
- **"Any pong times our link."** A reviewer saw that one peer could then sideline any node with pongs that nobody had asked for.
- **"No budget may refuse a second leave."** One liar then made 1,005 epochs in 2 s. Its own budget does apply, and is larger than an honest node can use.

**Still failing.** On one seed of `a_volume_that_asks_for_less_than_its_share…`, a modest volume waits 283 ms against a limit of 200. No leave, detour or verdict occurs in it. The cause is not traced.
