# A reflex and a judgement in place of the detector

**The problem.** A write stopped waiting for a member only after a verdict. A verdict cost 20 s on two copies, so it had to be sure, and being sure took 100 ms,
a ration of places, and one more excuse after each failed run. Whatever was shorter than that, or beyond the ration, reached tenants whole. With one random stall a second
among nine nodes, the worst volume's p99 was 107 times its baseline on real processes. Yet the drop itself took 3 ms.

So the two decisions were separated. Leaving a node out is now cheap ([return.md](return.md)) and may be wrong. Sidelining looks only at how much a node has been left out.
[docs/concepts/gray-failure.md](../docs/concepts/gray-failure.md) has the rules.

## The two side by side

The old detector is last whole in 030e143, which already has the incidents below and lagging in the monitors' state. Both were scored by
`examples/gray.rs --seeds 1 --seconds 30 --hardware Fast`: nine nodes, 4,000 requests a second. Each cell is the worst volume's p99 against the healthy cluster, and the longest wait.

| incident | the old detector | the reflex, with the scheduler |
| --- | --- | --- |
| a slow disk | 0.97x, 86 ms | 0.99x, 5 ms |
| a mildly slow disk | 1.03x, 2 ms | 1.00x, 2 ms |
| a hung disk | 1.00x, 252 ms | 0.99x, 5 ms |
| a paused node | 1.00x, 338 ms | 0.99x, 6 ms |
| a killed node | 0.98x, 34 ms | 0.99x, 6 ms |
| a node cut off | 0.98x, 334 ms | 0.99x, 6 ms |
| a node cut off from its peers only | 0.99x, 334 ms | 0.99x, 114 ms |
| one long stall | 0.99x, 252 ms, and a false verdict | 0.99x, 5 ms |
| a stall each second | 266x, 294 ms | 1.00x, 7 ms |
| three stalls a second | 408x, 371 ms | 1.10x, 149 ms |
| a lossy link | 169x, 616 ms | 0.99x, 78 ms |
| every disk rarely slow | 112x, 101 ms | 1.01x, 53 ms |
| two slow disks at once | 0.98x, 102 ms | **92x**, 98 ms |
| a quarter of the disks slow, in turn | 0.97x, 109 ms | **90x**, 99 ms |
| every disk 50 ms slow | 151x, 99 ms | **364x**, 296 ms |

The last three are worse. A group with two slow members can drop only one, and waits for a verdict before it takes a new member. The verdict now comes after 2 s, where it came after 0.1 s.
With every disk slow, the scheduler's windows add a queue of their own.

On real processes and a quiet machine, one run of 30 s each, at e7ab1e3 (before the scheduler):

| incident | f130ff7 | the reflex |
| --- | --- | --- |
| one disk 50 ms slow: longest wait beyond the healthy cluster's | 85 ms | 4.8 ms |
| one node paused: the same | 328 ms | 5.6 ms |
| a stall each second: worst volume's p99 | 107x | **1.69x**, where the target is 1.5x |
| no fault: lags | | 0 |

Of the eleven waits over 12 ms in that run of stalls, the six that we looked at all fell where two stalls overlapped in one group. A group cannot leave out both.

The code that decides who is slow went from 3,438 lines and 95 constants to about 2,000 and 45. The aim was a third. The rules for death and cuts, another 1,076 lines
and 42 constants, were left as they were. Now that a silent node lags within milliseconds, most of their haste, and so most of their excuses, could go too.

## Choices

**What finds a mild, steady slowdown?** The model compared the backups on each entry. That sidelines every older model of disk, and needs a report for each pair of nodes.
A node's own median append is exact, but depends on its load and misses links. We use the probe for this too: it passes the queue, covers disk, link and processor, and
gives each node a past to be compared with. It costs four small writes a second on each disk. The other two were not built.

**What finds delays that probes miss?** Counting lags alone would take about 50 s for a link that loses 1% (computed). The model's drafts that summed added wait gave false verdicts among noisy disks.
Here the sum leads only to half a second of lagging, so a wrong guess is cheap, and the judgement has one input.

**No rule for hosts.** With controls from other failure domains and no ration of places, the tests of starved and delayed hosts pass without one.

## Wrong guesses

- **"A queue and the median node's load make a node busy."** After any stall a node has a queue, and half of all nodes have the median's load. A paused node was then waited
  for 30 ms in place of 5, and lossy links were excused for good. The load must also have *risen*, or be twice the median's.
- **"Needless lags should raise the floor."** They should, but three hot nodes raised it to 11 ms for all nine. No node now counts for much more than the median.
- **"A gateway can learn what is usual from its pings."** It pings only when a write is late, so it learnt that a slow path was usual, and made no detour. It goes by its writes.
- **"The median account is the fleet's noise."** A node that is cut off accuses everyone, which raised every account and so the limit. The median now leaves out each account's loudest accuser.
- **"A sidelined node that is still slow should stay lagging."** A group with two mildly slow members and a hung one then could not tell them apart, and stalled for 12 s. For a sidelined node, lagging means stuck.
- **"Any stuck probe is worth a drop."** Routine probes met hiccups in idle clusters, and five seeds in 2,000 never came to rest. A probe that nobody is waiting on gets 240 ms.
- **"Probes are cheap for the leader."** A leader with 3 ms of work for each message lost its place: repeats of unanswered probes fed its queue, and every node's reports came in one burst.
  Repeats back off, routine probes are spread out and thin as they get slower, and the disk's timings ride in the heartbeat.
- **"A node that was found down was absent."** A lossy node was falsely found down for 25 ms again and again, and each time its lag was forgiven. An absence must last half a second, and is forgiven once in a lag.
- **"Only a node with more than its share of the load is late for its queue."** Six equal disks under one flood of large writes all had queues, and the ledger sidelined three of them in turn.
  A node that has a queue and passes its probes is no longer charged.
- **"Dropping a member cannot cause a wrong answer."** It could. If the laggard held the only good copy of a block, a read gave EIO. And a lag that ended in a catch-up cancelled that copy's
  scrub, which was then reported as finished. Fault tests on a crowded machine found both, because healthy nodes lagged there all the time. The simulator had not: it allows EIO once several disks have rot.

## What is still wrong

- **Oversubscribed machines lag too much.** At the closed-loop peak of nine nodes on eight cores, the map changed 147 times in 3 s. Making a stall stand out from the usual wait for an
  acknowledgement brought that to 81, and f130ff7 makes none. Taking the fleet's runs of slow probes as its norm was also tried in simulated overload, without a clear gain, and not kept.
- **On separate machines there are still verdicts that nobody injected:** 9 to 35 in each of three runs of 96 nodes near their hosts' limits. Many fell on hosts whose disks really took 50 to 100 ms. Others came from the ledger alone, on
  nodes whose disks were prompt. Its limit has since been made to grow with the hardware's latency, but that was not tried there again.
- **A group with two slow members waits longer than before,** since it recruits only once both are sidelined, which takes 2 s and not 0.1.
- **On a starved machine single long waits make needless detours.** They move only primaries, but each is an event.

## Second pass: load, and what a verdict weighs

The first pass was scored at 4,000 requests a second. Three of the faults listed above were taken up afterwards.

**A healthy cluster under load lagged all the time.** With no fault, on a quiet machine, the map changed 20 to 100 times a second at the peak, and about 200 times in a fill of 3 s.
Each needless lag cost peering, kept 64 MiB of entries in memory, and took about 15% of the peak rate of writes. A trace of every stuck probe showed why: the threshold
was made of medians, and load adds a *tail*. The excuse for load could not help, since it needs a node to do more than the median node, and half of them never do.

| option | outcome |
| --- | --- |
| a high quantile of the waits for acknowledgements | not built: a lossy or slow peer is in every node's figure, and would excuse itself |
| the fleet's recent slow probes | too few samples: half the nodes must each be wronged before it rises |
| **the longest wait for its own disk that keeps recurring on a control** (`node/src/health/hiccups.rs`) | it comes with the control's answer, so it is never stale. 2 to 18 lags in about 17 s of each of three such loads |

It first applied at any load. A link that lost 5% then hid among a crowded host's hiccups, so only a node with a queue reports them.

**Every lag counted for 200 ms,** so ten hiccups of 4 ms made a verdict, while a disk that tenants were still waiting for got no more weight than one that they were spared.
A stall now counts for four times its length, up to the same 200 ms, and so does each slow probe of a node that some group must keep. Two slow members of one group
are sidelined from 0.7 s, not 2 s, and the worst volume's p99 over the minute is 1.27x. Our wrong guess was that short stalls are all alike: a lossy link makes only short ones,
and took far longer to convict. Stalls under half a second apart now count as one.

We also let a group recruit once the member that it had to keep was sidelined, without a verdict on the other. The simulator showed no gain (73x before, 106x after, over 20 s), and it never reached main.

**A sidelined node that kept stalling changed the map each time:** 1,528 lags in 15 s from two starved hosts. It now stays lagging until it has been steady for half a second: 52 in 60 s.

**A paused leader.** The election was not what made 713 ms. Nodes noticed the silence only at their next routine check-in. Whoever reports a delay now checks in with it,
and a complaint starts a probe as a delay does. A node that fails in the same instant as the leader costs under 500 ms in the simulator, which a test checks.

**A lower multiple.** On a 3 ms network a stall costs about 50 ms, which is sixteen round trips, and stalls once a second gave a fleet p99 of 1.83x where the target is 1.5x.
Taking twice the expected time in place of three times moved the simulated fleet's p99 from 1.10x to 1.11x there, and from 1.36x to 1.38x on 5 ms disks, so it was not kept.
A gateway's ping now gets half a write's time. Most of the rest is the drop itself: the roll call, Raft, the new map, peering and the retry.

### The first 15 s of other incidents

One run each on a quiet machine, with 5 s healthy and 15 s from the onset. **These are shorter than the scoreboard's runs, so they are not in the results.** An onset weighs four times as much
in them. A star marks 98b7b4d, a draft of this pass that was built without link-time optimisation and is not on main; the rest are of fcbb944. Only `slow-disks-stalls` sidelined a healthy node, in its fill of large writes, on the draft.
That did not recur in two runs once checkpoints no longer waited in the scheduler's window, which we take for the cause.

| incident | worst volume's p99 | longest wait, ms | sidelined after |
| --- | --- | --- | --- |
| a real disk: slow, hung, paused, cut off, killed | under 1x: the healthy window held the fill's checkpoints | 15, 13, 13, 16, 12 | 2.0 s |
| 5 ms disks: the same (hung*) | 1.02x at most | 43, 40, 38, 44, 34 | 2.0 s |
| a 3 ms network: the same | 1.01x at most | 50, **51, 55, 54,** 49 | 2.0 s |
| the leader's disk slow or hung, or itself starved or paused; a node dies 2 s later | 1.00x at most | 12, 13, 9, 10 | |
| one of 90 slow | 0.82x | 13 | 2.1 s |
| a host's disks slow* | 1.16x | 14 | 2.0 s |
| two hosts starved, at 40% of the peak* | 3.83x | 107 | 0.7 s |
| 2 ms slow*; three times slower among 5 ms disks* | 1.12x; **1.80x** | 7; **36** | 2.3 s; 2.5 s |
| 5% of operations slow; 0.3%* | 1.01x; 1.05x | 9; 13 | 2.0 s; 5.3 s |
| only reads; only writes | **1.29x**; 1.01x | 6; 9 | 2.0 s |
| stops for 0.1 s each second; 0.2 s in three; alternates at 200 ms | **1.34x**; 0.95x; 1.07x | 13; 10; 11 | 10 s; not; 1.9 s |
| falls to 2 MiB/s*; fails 5% of operations | 0.93x; 0.98x | 10; 8 | 2.0 s; 0.1 s |
| a link loses 1%*, 5%*, 20%* | 1.21x, **1.40x**, 1.10x | 8, 20, 17 | not, 4.8 s, 1.2 s |
| it loses 5% inwards; outwards | **1.55x; 1.49x** | 46; 11 | 11 s; 12 s |
| a lossy path to the gateway*; between nodes* | **1.54x**; 0.96x | 9; 7 | |
| a node runs a tenth of the time* | 1.24x | 57 | 1.1 s |
| mixed models*; a fast one, or a slow one, sickens; one is born sick | 1.03x at most | 6; 16, 22; 5 | nobody; 2.0 s, 1.2 s; at once |

| nobody is to blame | p99, ms | with isolation off | on two copies |
| --- | --- | --- | --- |
| one stall of a second | 1.3 | 467 | 2.2% |
| every disk 50 ms slow | 96 | 96 | 0.4% |
| overload* | 3.7 | 5.3 | 0% |
| a hot chunk* | **3.7** (its healthy window had 5.6) | 2.8 | 0.1% |
| a lossy gateway | 3.3 | 4.4 | 0% |
| a gateway that keeps pausing* | 307 | not run | 0.1% |
| a node cut off from all other nodes* | 2.2 | not run | **33%**: it can hold no copy |

### Two copies in one rack

The independent check met a stall of two minutes in `starved-hosts`, and the logs showed why. [An earlier one](long-stalls.md) in the same play had live members, and is still unexplained. While a home moved within a rack, a group's members were the old holder, the new one and a third node.
The third lagged and was dropped, so writes were acknowledged in one rack alone, and that rack was then cut off. Had it been lost, so would they. No seed had found it, since no checker looked at failure domains.

| option | verdict |
| --- | --- |
| Keep the last member of another domain, however slow it is (0d01807) | Tenants waited 22 s for a starved one. And if it was down instead, the two in one rack still went on alone |
| Refuse to drop that member even when it is dead | Every move within a rack would turn one death into a stall, until a whole copy had been made |
| **Never let two members share a domain** | Chosen. The rule above is deleted, since any member can now be dropped |

Two in one domain arose only where a group of two took a learner into its empty place. That learner now takes the place of its neighbour, so the group stays on two members
until one comes from a third domain. It gives up a third copy that would have died with the second. The neighbour is remembered as the former member.

The siblings were all ways of counting nodes where domains were meant. A stalled group took a learner in its survivor's rack for its second copy, and recruited nobody. A long lag
was not recorded, for the same reason. A salvage added the former member beside its successor, and a restore took any three equal copies. The simulator now checks every map of every seed.

New labels can put two members in one domain without any promotion. Such a group goes on as it was until its copies have moved: to stop it would make an outage of a change of setting.

## The round trips of a drop

On a 3 ms network one sick node cost a wait of 50 to 55 ms, and stalls once a second gave twice the healthy p99. These are the steps of a write whose backup stops, in round trips.

| step | before | now | why it stays |
| --- | --- | --- | --- |
| the write reaches the primary, and its entry is overdue | 2.5 | 2.5 | to name sooner would probe healthy nodes all the time |
| the primary tells the leader | 0.5 | 0.5 | |
| the probe runs out | 3, and up to 4 more | 3 | twice in place of three times was tried above |
| the roll call | 1 | 0 | |
| the monitors commit | 1 | 1 | promise 1 |
| the map arrives | 0.5 | 0.5 | |
| the backup reports, while the gateway sends the write again | 0.5 | 0.5 | the two overlap already |
| the no-op and the write commit, and the answer returns | 1.5 | 1.5 | [return.md](return.md#what-a-change-of-interval-costs-tenants) |

About 4 ms of floors and disks come on top.

**The roll is now called in the last quarter of the probe's time.** Its pings must leave after the suspect has stopped, or members that stop together could vouch for each other. By then the
suspect has been silent for twice what its probe should take, so they do. The early call belongs to that one probe, and is void once the probe is answered. Calling it at the probe's start would
ping a hundred nodes for every suspicion, and would miss a stop during the probe's write.

**A longer path was taken for a queue.** The simulator had shown 38 ms where real processes gave 53, so we logged the real thresholds. The scoreboard slows the network after the cluster has started,
and a node's past rises over minutes. Entries then took 3 ms longer than that past, which counted as queueing, four times over: 12 ms. The leader's pings now say how much of it is the path.

**A wrong guess.** We first took off whatever slowed the probes of the whole fleet. That also lowered the threshold where all disks had become slower, and a hot node was then sidelined 29 times in 30 simulated runs, against 5
before and 3 now. Its stalls add up to a verdict in half a second, sooner than its load shows as having risen. Remembering load for a quarter as long gave 16, and was not kept.

| | before | now |
| --- | --- | --- |
| simulator: the median of nine pauses, on a network that always took 3 ms | 38 ms | 35 ms |
| the same, on one that has lately become so | 48 ms | 35 ms |
| real processes: the longest wait with a node paused; with a disk hung | 54 ms; 52 ms | 38 ms; 34 ms |
| real processes: the fleet's p99 under stalls once a second, over 60 s | 1.85x | **1.82x**, where the target is 1.5x |

The real figures are single runs on eight cores of a busy machine. The first form of the second change gave 1.39x in its one run, and a run that other work disturbed gave 2.47x.
Between 0.7% and 0.94% of requests were late in the undisturbed ones, so p99 sits on the edge of the stalls, and small differences move it far. We cannot claim that it has improved.
