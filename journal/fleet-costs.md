# What a request costs more in a large fleet

Among 1,500 nearly idle nodes a request took 1,700 µs and 11.7 packets, where the protocol needs about 5.

## The count

`examples/messages.rs` counts in the simulator, over the real transport. This is 150 nodes and 100 gateways at 1,000 requests a second, which is the same load for each node. Seven in ten are writes.

| for each request | messages |
| --- | --- |
| the request and its reply | 2.00 |
| entries and their acknowledgements | 2.84 |
| commit notices | 1.40 |
| reports of traffic | 0.09 |
| pings and their answers | 0.02 |
| reminders, tickets, steps of the map | none |

**Nothing there grows with the fleet. It grows with idleness.** A commit notice waits 150 ms for another packet to the same node, and with 260 neighbours and seven requests a second none comes.
The rig also counted the tenants' own NBD traffic, which shares the loopback. It now counts datagrams apart.

The larger cost is waking up, since an idle process wakes with cold caches. A request took 14.2 turns, and 6.1 of them were only for a timer.

| change | whose turns for a timer | before | after |
| --- | --- | --- | --- |
| a waiting commit notice sets a timer, where it had kept the node ticking | nodes | 3.64 | 2.42 |
| a lane calls off its sweep once nothing is in flight | gateways | 2.48 | 1.69 |

## Not built

A backup could keep a short tail for seconds, so that no notice needs a packet of its own. That would save 1.4 packets and as many wake-ups in an idle fleet.
With 30 nodes at 1,000 requests a second each there are 0.95 notices for a request, and they ride: the nodes take 5.99 turns, 0.04 of them for a timer.
