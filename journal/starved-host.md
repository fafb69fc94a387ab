# One starved host must not stall the fleet

The mechanisms are in [gray-failure.md](../docs/concepts/gray-failure.md). Relays have since been [replaced by datagrams](transport.md).

## The problem

At 1,500 nodes one machine lost three of its eight cores at the peak, and requests everywhere waited 22 to 70 s ([relay.md](relay.md)). What was in flight
should have cleared that machine in under a second, and the p99 was about that. So there were two questions: why the longest waits were a hundred times the
queue, and why nobody took the machine out.

**Reproducing it.** `bench/hosts` makes seven machines of network namespaces, each with one core, 20 nodes, a relay, a gateway and a load. Taking away processor
time alone did little: left with 30%, the longest wait was 1.5 s. The real machines' network was a tunnel run by one thread, so a machine that lost
processors also took in fewer *packets*. With a limit of 16,000 a second, and 15% left of both, the waits were 24 and 28 s.

Our first limit had a queue of 4 MiB, which for small packets is many seconds. That is no real network, so it became 1,000 packets. The old code did no better behind
that (32 s), and all that follows uses it. Unless it says otherwise, a figure is one run on eight cores of a machine that was busy with other work.

## Why the waits were so long

We watched the starved machine's queue and sockets. As the queue filled, the trunks fell silent for 80 ms, and everyone went round them, as designed. Then about 12,000
packets a second arrived where 2,400 could, and four in five were dropped. Some 350 connections were active where there had been a few dozen. Each link has its own
window and timer, and none can send less than a packet for each timeout, so together they cannot back off. The trunks lost as many packets as the links did, and so stayed
silent, and so nobody went back to them. An unlucky link then waits for tens of seconds, is closed and dialled again, and is reported as a cut.

| when to go round a relay | fate |
| --- | --- |
| after 80 ms of silence | the collapse above |
| when a probe over the link does better | not built: one probe always does better, until everyone follows it |
| after a silence that doubles with each false alarm | kept, for relays that are short of processor time. Alone, it left 130,000 packets dropped in 15 s |
| and never while TCP shows loss or delay on the trunk | **kept**: 1,700 dropped, and 30 to 120 connections active |

The last figure includes the quieter learners below, which we added in the same step.

A paused relay turned out to cost 560 ms, not the 0.3 s that we had believed: what it had swallowed was only sent again on the senders' timers. A pipe now keeps a copy of what nothing has
come after, and hands it back when the relay is given up. A pause then cost under 100 ms, and a kill 10 to 250 (three of each, `d7d8040`).

## What to do with the host

Without the collapse the wait is the queue's, but under a steady load that the host cannot carry, the queue is as long as the incident. We tried each cure as a switch in one build, shortly before
`7bb9db1`. The losers were a line each, and were not committed. The load is 3,000 a second from each machine, and the host has 15% for 15 s.

| | other machines' p99 | their longest wait | copied afterwards |
| --- | --- | --- | --- |
| the old code | 22 s | 32 s | 26 MiB |
| the relay's cure alone | 12.9 s | 14 s | nothing |
| the host is primary of nothing, and stays a member | 12.6 s | 14 s | nothing |
| sidelined, and sent every write as a learner | 283 ms | 825 ms | 100 MiB |
| sidelined, and let go when a second behind (**kept**) | 238 ms | 834 ms | 168 MiB |

**Moving only the primaries is the best cure for a mild case.** With 60% left at the peak it gave a p99 of 147 ms on three copies, where sidelining gave 206 on two. But it does nothing for a bad case,
and to try it first would double the wait for the cure that works. A sidelined host that is only mildly starved keeps up as a learner (3 MiB to copy), so the third copy is nearly there. We kept one step.
If two acting copies for 20 s prove too dear, that is the second to add.

**Letting go gained nothing here,** since this host could just about keep up as a learner. We kept it for the host that cannot: the old limit was 8 MiB for each *group*, which in a
primary with 40 groups is no limit. A learner that nobody wants is now also not pinged or complained of, and does not ask for news four times a second in each group. Those complaints had made
118 cuts in one run, and the innocent ends of them were then taken for isolated.

## The evidence

- *The witnesses' pings* judge one node at a time, four at once, and would add 60 nodes' probes to a host that is short of time.
- *The host's own round trips* need one number in each report. But a host that runs in bursts sends and hears within one burst, and sees nothing wrong; and once it is out it is primary of nothing.
- *Lateness,* which primaries already report, is capped, and so cannot tell three times slower from thirty.
- *Eight waits picked at random* for each report (**kept**) give true lengths for every host, at a fixed cost. Learners' waits go on giving them during a probation, under the real load.

At an even peak the slowest host's upper quartile was 1.1 to 2.7 times the rest's; with 60% of its core it was 12 to 18. The rule says six. With 85% left there was no verdict, at the peak or in a flood.

Three things went wrong.

- **The last host to finish a burst looked starved.** In 6 of 13 runs a healthy host was sidelined while the volumes were filled. Its waits stayed at 100 ms while the others', who had finished, fell from 50 to 2.5. It is now
  held against the worst that the others showed in the last 2 s (`e7f2297`): none in eight runs. The price is a later verdict at the peak, 1.5 s for 0.7 in the mild case.
- **A host that is far behind answers in bursts,** and between them there is no evidence, of it or of the others, as all tenants are waiting. In the simulator its nodes went down one by one, over 3 s. Silence no longer shortens a spell.
- **Unwatched nodes report seldom,** and probation started over whenever one was unheard for a second. In an idle cluster the host never came back.

## A change of policy

[overload.md](overload.md) held that a machine behind a full link is busy and not sick, and must get no verdict. It is still not *dead*. But a host that makes writes wait 370 ms where the others take 0.3 is now sidelined, whatever the
cause. The simulated test of that could therefore not be kept as strict: it now asks for no verdict with isolation off, and for exactly that host's sidelining with it on. A second reader accepted it as a change of policy.

## What is left

- The starved host's own tenants share its fate. At the peak a few of their requests waited 4 to 10 s while the median was 20 ms, and we did not find which.
- Memory. The largest node had 37 to 47 MiB, but 52 with the host kept in, and 50 and 51 in two of twelve runs on a slower machine. A link may still queue 32 MiB for each peer, with no limit on the sum. We never reproduced the 307.
- On that machine four clusters ran side by side, and the steady load overloaded them before any fault (p99 0.9 to 7.7 s). The host was out in 0.8 s, but waits reached 10 s. At the peak they were 1.2 to 1.4 s, and a host with 60% was not singled out.
- A host that restarted at the peak was sidelined as it came back, both times that we tried. It was really slow (278 ms against 9), probably from making its links and catching up.
- At a plain peak no host was sidelined, but in two of six runs five and eight single nodes were, most for their disks. Those are in memory, so the waits were probably for a core that 20 nodes share.
- With every relay killed at the peak, the rate halved and the longest wait was 1.8 s in one run, and 4.5 in an earlier one.
- Without relays there is no trunk to wait for, and a full link can still starve some connections until the verdict.
- None of this has run on separate machines, or with hosts starved among 1,500 nodes. Crossed dials still leave two links.
