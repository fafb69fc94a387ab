# Windows, and the grace

**The problem.** Offered twice its capacity, the cluster kept the backlog in its nodes. The busiest one looked stuck and was dropped, and each drop had its groups' requests sent again: 28 to 95% of all requests.
Only what the gateway took for a flood was ever held, and a load that comes at its own pace is not taken for one. [scheduler.md](../docs/concepts/scheduler.md#overload) describes what now holds the rest.

Figures are **simulated** unless they say otherwise, with the clusters of `sim/tests/saturation.rs`. Real ones are single runs on eight cores of a busy machine, whose peak moved by a third from run to run.

## Who decides

These were weighed on paper, and only the last was built.

| where the window is | why not, or why |
| --- | --- |
| for each group, by delay | 65,536 groups with one request each is no bound |
| for each lane and node, by delay (Swift) | a lane has under one request at each node, so it hears from each too seldom. A write also needs three windows open at once |
| for each volume, by delay | one volume cannot tell a queue from a slow disk. If it learns the unloaded latency when it is held down, volumes outbid each other without end |
| **for each volume, named by the nodes** (RCP) | a node sees all that is in its queue, so it knows when few are. Equal windows are fair at once, and the least is one request for each volume, whatever the number of nodes |

## Windows were not enough

| step | sent twice, behind narrow links | served a second | sidelined or down |
| --- | --- | --- | --- |
| before | 54% | | |
| windows alone, three seeds | 22 to 33% | 790 to 990 | 4 to 6 |
| and a grace, three seeds (`548477f` has the next row too) | 0.1 to 1.1% | 1,780 to 2,360 | 0 to 1 |
| and a grace whenever the median queue is long, five seeds | 0.6 to 1.1% | 2,090 to 2,500 | 6 in one seed |
| and nodes report a queue at once (`c90cf71`), twelve seeds | 0.2 to 1.1% | 2,220 to 2,520 | none |

We had expected that short queues would stop a busy node from looking stuck. They do not. All that is outstanding gathers at one node, so its queue is still twenty or thirty times the median node's.
Worse, the old excuse began at 50 ms of queueing, which windows now prevent. So it became a grace in proportion to that queueing.

The last row is luckier than the design. After two small changes, one of four seeds had two verdicts again. A node that is dropped in the first moments, before there is any grace, is sent all that it
was before, and no window answers to a learner. Its link stays full until the load ends. A feed's window should shrink with its delay, and we did not build that.

## What failed

- **The mean latency among few requests** was the first measure of "unloaded". A primary whose backup holds the whole queue has few requests, all slow: the measure rose to 300 ms, and the queue to 3 s.
- **The least of eight** was the second, and was the trap of [scheduler.md](scheduler.md) again. With every disk 50 ms slow, the hottest volume was held below its load: a p99 of 1,256 ms on real processes.
  The third least gives 96 ms (`5ed4a4a`).
- **The whole way from the gateway** was counted as queue, so a gateway 100 ms away was throttled, to waits of 3.7 s. Only what it takes beyond that gateway's quickest node counts now, and the longest wait is 201 ms.
- **Letting stalled pieces age out of the window** still blocked a volume, since the commands behind them filled it again. Those are now set aside (`f3d84cd`).
- **Counting a large request as several** (`9d64880`) cost floods of large writes 1 to 10%, and spared next to nobody.
- **A longer queue,** 40 ms and 32 requests, kept 65% of the peak where packets are the limit, against 59%, and took nodes to 100 MiB. The cause was elsewhere: one quiet tenant kept every node from gathering its work.
  Gathering it whenever volumes wait for their windows gave 84% (`d207918`). These three are of real processes.

## Slow disks, a third time

With every disk 50 ms slow, the hottest volume was still held now and then, for up to 1.8 s. The simulator's test of it passed throughout. Each row adds to or replaces the one above, and gives the p99 of `blameless-all-slow --quick`.
A request there takes up to 100 ms with no window. The last column is the tests of `saturation.rs` and `gray.rs`, of which the second ran only from the sixth row on.

| change | p99, in ms, run by run | tests that failed |
| --- | --- | --- |
| none | 96, 1,089 | processors |
| a window that seems to hold nobody shrinks only for a queue that stands | 95, 96, 98, 599 | processors, disks |
| the samples among few never fade | 98 four times, 129, 130, 476, 626 | processors, disks |
| reads may take as long as writes | 101, 103, 104, 110 | disks |
| they fade again, as at first; and a deep overload excuses a node that seems hung | 96, 97, 97, 1,836 | processors |
| **they fade only as far as the period's quickest request** | 97, 98, 98, 98 | disks, the hot node |
| **a lag keeps the excuse of load, and a node with a queue counts as saturated** | see [the results](../docs/results/results.md) | none |

There were two causes. Many reads are answered from memory, so a node that served mostly reads expected them to be quick, and found a queue that was not there. And once a queue seemed to stand, its samples faded, which made it stand the more.

The tests that then failed were false verdicts on the busiest node. We guessed that its probes were so late that it passed for hung, and then that the whole fleet's load should excuse it. Neither helped.
A node that is dropped serves no reads, so it ceases to look busy just when it needs the excuse. And windows keep its queue short, so it no longer said that it had one.
These tests are sensitive to any change of timing, and each row is one run of each. So their passing is weak evidence, and we did not try other seeds.

## What could not be deleted

With the grace in place we turned off the detector's other excuses for load, and played the simulator's hot node on six kinds of hardware. Healthy nodes were sidelined 17 times without *busy*, 10 times without *hiccups*, and never with both.
The grace needs the median node to queue, and one hot node does not make it. Only the blanket excuse went.

The flood classifier stays too. A window keeps a queue to some 10 ms, which is right for overload and twenty times too long for a quiet neighbour. We did not try one law for both.

A change of interval still has all that its groups hold sent again. With short queues that is under 1% of requests, so we left it.

## Left undone

- **The onset.** A volume has no limit until a node has answered for 100 ms from a standing queue. Where one turn of a node takes most of a second, the queue is seconds long by then.
  Two tests passed at `103c394` and failed on later commits of the same day, and the one of a modest volume still does. We think that drops at the onset had been hiding this. Naming a window at once, or after 30 ms, or allowing 24 to 64 requests, each left some test failing.
  A volume should begin with a window and grow it, as TCP does. That is on every request's path, and was not tried.
- **One hot node among many.** A volume hears from it seldom, and widens its window between. So among 1,500 nodes a window does little for one node or one host. The reflex has to drop it.
- **Large reads behind narrow links** queue where no node sees them, and get no window.
- **Sixteen floods of 1 MiB writes behind links of 300 Mbit/s** still get two verdicts in 12 s. Eight got five, and now get none. One piece for each volume is already 110 ms of a link.
- **Equal floods' shares.** We guessed that a flood sometimes passes for quiet and so earns an allowance. A trace of `flood-small-eight`, 22% apart over 40 s, showed that none did. The cause is still unknown.
