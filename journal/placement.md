# Placement: quotas and tickets, not rendezvous hashing

**The problem.** The fullest node decides how much of the fleet can be used, and every needless move is data copied
under tenants. The targets: within 3% of its share at 1,500 nodes, and at most 1.1 times the least movement. There is
a third, which we saw only once the monitor was one thread: placement runs while an entry is applied, and a leader that
is silent for 0.4 s loses its office.

65,536 groups on 1,500 equal nodes in 50 racks; one run each, on a busy machine:

| | fullest node | copies moved by one more node, against the least | from nothing | after a change |
| --- | --- | --- | --- | --- |
| rendezvous hashing | +30% | 1.12 | 1,070 ms | the same |
| the same with a cap, computed afresh | +2.2% | 1.94 | 1,010 ms | the same |
| quotas and tickets | +0.7% | 0.99 | 18 ms | 5 to 7 ms |

(0.99, because the least is a fractional share and the quota was rounded down.) The first two were a throwaway program.

The starting design's answer was the cap with existing homes kept. But once homes depend on the previous homes and are
published in the map, nothing is left of what rendezvous hashing is for, which is that anyone can compute them. All that
remains is its cost, groups times nodes. So each node simply gets a whole-number quota and a ticket for each copy that it
is short of, and a copy that must move draws a ticket by hash. From 4 to 1,500 nodes, adding a node moved 0.99 to 1.00 of
the least and removing one 1.00, and the fullest node was at most 1% over.

**What hashing did give** is that a node that returns gets the same groups again, and so still has most of their data.
We had to put that back by hand: the monitor remembers the groups that a node vacated, and it claims those first.

**Small clusters.** The same 90 to 180 copies a node at every size, so 256 groups for six nodes. Fewer would do for
placement, but every cluster then has the same load on each node, and splitting is exercised from the ninth node on.

**Move first, then split.** A split begins an interval in every group at once, so it waits until the cluster is clean.
The data moved is the same either way. A cluster that goes from 6 nodes to 1,500 in one step is lumpy until then.
