# Lossy links, and paths that are slow between two healthy ends

*Superseded by [reflex.md](reflex.md).*

**The problem.** A link that lost 5% of its packets had once been convicted in 2 to 5 s, and now took 9 to 11, with the worst volume's p99 at 7.7x.
A link that was bad only between one gateway and one node, or two nodes, convicted nobody.

All figures are single runs of `bench/gray` on two or three cores of a busy machine, with FUSE disks, unless they say otherwise.

## The cause was the machine's uptime

Our first guess was that TCP repairs a lost ping so quickly, once the next one shows the gap, that too little lateness adds up. So we built the
rule below, expected 0.6 s, and measured 3.3. A trace of the pings showed plenty of lateness, about 8 late ones a second of 10 to 60 ms each. But four
reports in five were *excused*, because the node's demand had "surged". A trace of the load showed a steady demand of 1,800 against a usual one of 1, and
still only 461 after 23 s.

A node's first report covered the time since its clock's zero, which is the host's boot. The usual demand is a sum of work over a sum of time, both
fading by e in 3 s, and six hours of time take half a minute to fade. Until then every node above the median load was busy. The fault began at about 22 s,
and a trial freezes the usual demand, so only the moments in which the node dipped below the median counted. That grows with the host's uptime, which would explain
why it looked like a regression; we did not run the older commits again. The simulator's hosts have just booted. The same excuse covered slow links and starved processors, and
the disk of any node with twice the median load.

A window now counts for 3 s at most (2bcddf8). And the usual demand is frozen only while tenants feel the trouble, since on a noisy host a trial can stay open for long.

## Asking TCP

Timing alone cannot be made much sharper: a few pings in a hundred that are 10 ms late is also what a crowded processor gives. We considered:

- *More pings.* They make each loss cheaper, so the evidence does not grow, and the noise does.
- *TCP's counts alone.* A busy link loses a packet now and then at no cost to anyone, and a peer that is slow to acknowledge has packets sent again that were never lost.
- *Both*, which is kept. After each pong the link reads its counts: packets sent again, less those that the peer had already, plus gaps in what arrived. So one end sees both
  directions. A ping counts if it was late *and* the count rose. Five convict, plus four times the controls'. The time to a verdict then falls as the loss rises, so tenants lose about as much at any rate.

| loss | at 2439ba2 | the rule alone (b29d300) | with the excuse mended (2bcddf8) |
| --- | --- | --- | --- |
| 5% each way | 15.5 s, 15.9x | 3.3 s, 1.1x | 0.58 s, 1.17x |
| 1% each way | never, 3.8x | never, 4.9x | 3.0 s, 1.52x |
| 5% towards the node | never, 10x | 6.8 s, 1.36x | 1.5 s, 1.08x |
| 5% from the node | | never, 19x | 1.7 s, 0.96x |
| 20% each way | | 0.98 s, 83x | 0.55 s, 0.8x; a stall of 450 ms |

We did not measure the mended excuse without the rule. The count reaches the machine as a message that cannot be sent (`Message::Losses`), so it crosses the couriers' threads like any other.
Pings that go through relays get none, and are judged by their timing as before.

A surge in demand excuses losses only if the median ping is late too. A full link has a queue, and a damaged one does not. Without that, a link that was bad before the load came was excused for as long as it lasted.

## Detours

Only a primary talks to the other members, and a gateway writes only to primaries. So a bad path is avoided by choosing another primary, which is how a cut is cured.

We did not *call* it a cut. A member that its primary cannot reach is dropped, and a node with two cuts leaves every acting set, outside the budget: too much to do on one party's word. A
detour only ranks the candidates for primary, after their health. It drops no copy and moves no data, so a wrong one costs a little balance.

A gateway's late writes were first going to count against the primary, as its late reads do. But one slow node makes a quarter of every other primary's writes late, which by our arithmetic would have raised the typical
lateness nearly enough to hide it. They are kept apart, and only put that one path on trial. The gateway then pings, with two controls, and is judged by the witnesses' rules.

| 5% loss between | at 2439ba2 | now |
| --- | --- | --- |
| a gateway and a node | 4.4x | round it in 0.59 s, 1.06x |
| two nodes | 2.65x | in 2.4 to 4.0 s over three runs, at worst 1.48x |
| a gateway and everyone | | no detour and no verdict |

This kernel cannot delay packets, so a path that is 10 ms slow was tried only in the simulator: 1.0x, and at worst 1.67x among noisy peers, over 30 s. There a lossy path among 5 ms disks gets no detour,
and needs none (1.11x). One detour was made in error, towards a node of an overloaded cluster on three cores.
