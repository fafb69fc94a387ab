# What lateness may cause

## The problem

At 524804dc trouble made more work. With 1,500 nodes and 1,000 gateways on 32 cores, 25 stalls of disks a second took p99 from 2.4 ms with no detector to between 18 and 1,573 ms with it.
In 4 s of one collapse, gateways sent 883,000 pings and watches for 40,000 requests. A leave and its return cost about 3,600 datagrams, and at that load spared about one write.

## Where nodes are busy, leaves already paid

[A script for 524804dc](patches/hiccups.patch) runs 30 nodes on ten hosts with the target's load on each. Every disk, and then every host, stops for 10 to 100 ms once in 20 s. These are release 0.4 without LTO on 32 cores,
three runs each, alternately, in milliseconds. The host took processor time away in the early runs, which is why calm differs so much.

| | isolation on: p99 | p99.9 | longest | isolation off: p99 | p99.9 | longest |
| --- | --- | --- | --- | --- | --- | --- |
| calm | 3.39, 2.97, 1.51 | 7.5, 5.4, 2.9 | 28, 13, 13 | 9.05, 3.52, 1.33 | 19.9, 6.0, 3.2 | 52, 19, 23 |
| disks stall | 4.25, 2.80, 1.80 | 8.1, 6.0, 5.2 | 45, 46, 43 | 7.19, 4.17, 1.74 | 56.9, 55.5, 55.6 | 103, 100, 99 |
| hosts stop | 3.14, 1.92, 1.72 | 8.8, 6.6, 5.9 | 22, 19, 13 | 10.40, 4.56, 2.65 | 64.0, 62.3, 62.7 | 106, 105, 105 |

So at this size p99 was within 1.25 times calm, at worst just so, and p99.9 was under 10 ms and a tenth of what it is without isolation. Too few requests meet a stall for p99 to show it clearly.
Seven calm seconds had 9 to 18 leaves. Whatever limits leaves must therefore spare a busy fleet, and a lone fault in any.

## What was built

| budget | filled by | when it is empty |
| --- | --- | --- |
| a lane's pings and watches (`questions.rs`) | one for four requests, and four a second in a large fleet | pings that ask whether a node is slow stop first, then watches. A node that has not been pinged is not called silent |
| leaves for which few wait (`worth.rs`) | time: one in 2 ms for each process of the fleet | the node lags without a leave |
| leaves for which four processes wait, or of a node that has lagged for 200 ms | the same, and one for 20,000 operations of the disks at the target's size | the same, until the node has answered nothing for 200 ms |
| roll calls that begin before the verdict | 5,000 pings a second | the roll is called after the verdict, which costs a round trip |

A primary also repeats nothing to a member that is out on leave, has been sent no entry, and has not said that it keeps up. The leader's probes and the reports to it were already bounded, by `PROBE_PRICE` and by each process's allowance.
They grow with the number of processes, and not with their product, so they were left for the detector that replaces them.

## What each gained, and what failed

`examples/troubles.rs` counts. These are 150 simulated nodes and 100 gateways at 1,000 requests a second, for 4 s, one seed. Calm is 25,200 datagrams. Pings include the leader's, which are no datagrams.

| | starved: datagrams | pings | leaves | a silent rack: offers and probes to it |
| --- | --- | --- | --- | --- |
| before | 216,000 | 199,000 | 55 | 8,200 |
| lanes' budget; nothing repeated; four accusers or 200 ms always get a leave | 200,000 | 159,000 | 52 | 1,600 |
| and early roll calls are budgeted, and no-ops are not timed | **305,000** | 27,000 | **96** | 1,600 |

- **We guessed that the pings were the gateways'.** At this size nearly all were the leader's roll calls, for probes that then came in time.
- **"Several wait" is no limit in a starved fleet.** Every node then has four accusers, since each leave's own peering is late too. Once the roll calls stopped delaying leaves, there were twice as many. So strong claims have a budget too.
- **Leaving no-ops untimed** was meant to cut that loop. It took the longest wait in "a hang after two mild" from under 0.5 s to 1.4 and 1.7 s, so it was dropped. We did not trace why.
- **Asking a resting learner nothing at all** made its return wait for a catch-up that lost entries had called for. Only one that has been sent no entry is left alone.

With all the budgets, `tests/troubles.rs` has 45 simulated nodes and 450 gateways at 2,000 requests a second for 5 s. Calm was 56,300 datagrams. Stalling disks made that 1.44 times as many with 12 leaves,
a silent rack 1.06 times, a restarted one 1.18 times, and starvation **2.5 times** with 19 leaves. Release 0.4 was not run at this size.

**The whole shape has not been timed with these budgets.** `bench/shape --lanes 1 steady lags rack` would do that. The constants follow from the costs above, and were not tuned.

## What is left

- A leave is hardly cheaper: its 131 groups still peer twice, which is about 3,000 datagrams with 150 nodes. Idle groups have since come to [rest](resting.md).
- A small, quiet fleet can afford its leaves, and takes them. With 150 nodes, stalls still treble the datagrams, and p99 does not move.
- A node that lags without a leave is still judged as lagging, so false verdicts are no rarer. That is for the next detector.
