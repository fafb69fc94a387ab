# The monitor's threads

## The problem

One thread did everything. At 1,500 calm nodes it took 0.62 of a core: 258 ms a second for TCP and TLS, 242 for scans in each tick, and 66 for heartbeats and polls. Raft took 1.
Adding a node stopped every monitor for 153 ms, and at 10,000 nodes for 1.6 s.

## What was built

| change | what it takes off the sequencer |
| --- | --- |
| The planner runs on the second copy of the state, which snapshots already used | `status`, lists, quotas, rebuilds, the counts of groups, and encoding whole maps |
| Up to eight fronts have the links, and all shake hands | TLS, system calls, decoding, shares and tickets |
| Fronts answer polls, and send steps from a ring of their own | two polls a second from every process, and every copy of every step |
| Beyond 512 groups the planner places homes, and proposes 256 in an entry | placement |
| Marks are saved 512 to an entry, and entries are a millisecond apart under load | long entries, and very many short ones |

None of these has been timed alone.

## The choices

| question | chosen | the other way |
| --- | --- | --- |
| who renews leases | The sequencer, from batches. To it a front is only a slow network, so no promise changed | Fronts. That needs two more rules of safety, to save 6 ms a second at 1,500 nodes. Not built |
| which heartbeats the sequencer hears | All, once in a tick | Only changes. Under load every heartbeat has a new mark, so little would be saved |
| how the planner runs | One job at a time: a brief goes out, and findings come back | A machine with queues. One job at a time is its own bound, and the simulator ran jobs already |
| what a front reads | Signed steps, and no map | A map for each front, at 50 MB each with 10,000 nodes |
| where small clusters place homes | In the entry, which takes about a millisecond (computed) | Always on the planner. That is one path, but every drain would take effect in two steps |

## What was measured

`examples/crowd` plays nodes and gateways over real links against three real monitors. These are single runs of a development build, on four cores of a crowded machine, so they show only that it works.

| fleet | scene | sequencer's cores | busiest front | planner |
| --- | --- | --- | --- | --- |
| 600 nodes, 400 gateways | calm | 0.05 | 0.08 | 0.09 |
| | 100 lags a second, and a node is added. The longest lag took 18 ms, and 24 ms before | 0.18 | 0.19 | 0.14 |
| | 400 a second, of which a third were refused. Nobody was blamed | 0.32 | 0.22 | 0.17 |
| 6,000 nodes, 200 gateways | calm | 0.17 | 0.30 | 0.46 |
| | 1,000 lags a second, of which four in five were refused. Not traced | 0.76 | 0.36 | 0.61 |

Three runs were made on 32 quiet cores, with a release build without LTO. It also had leaves, signed steps and an early form of the new detector. **All three failed.**

| run | outcome |
| --- | --- |
| the driver, with 10,000 nodes and 9,800 gateways | A link was reset before everyone had been welcomed, and the driver did not dial again. It now does. The cause of the reset is unknown |
| a cold start of 1,500 nodes and 1,000 gateways of four lanes | Not serving after 65 s, though every node was up and every group active. Nine leaders, and seven nodes sidelined |
| the same with one lane | Not serving after 65 s. One leader, ten nodes down and ten sidelined |

In both starts 26 cores were busy throughout. One suspect is that starved nodes ask for leaves, and that every process pays for each.

## Wrong guesses

- **A front that is behind has not hung.** A leader handed over once its fronts had been 50 ms late for two seconds. In a cold start every leader's are, which made eight of those nine leaders. Only a front that is silent for 750 ms counts now. That has not been run again.
- **A clock that stands still is no token.** The roll call tells a new answer from an old one by the leader's clock, so that now creeps by a nanosecond.
- **A poll that a front has answered is not always routine.** The sequencer holds a boot back until the node has a map, and so must hear of that at once.
- **Twice the rate for whole maps,** with one batch in flight and not two, cost an election on a slow link. It stays at 250 MB a second, which is 18 s for the maps of 1,500 nodes and 4,000 lanes.

## Still on the sequencer

The founding places and plans every group in one entry, which cost an election at 6,000 nodes. A boot looks at every node, to unite machines. The welcome of a node that has groups looks at every open volume.
An answer for another monitor is encoded there, and so is each list that a gateway asks for. The primaries' full reports were a quarter of its samples at 6,000 nodes.

## Lines

These changes add 1450 lines to the monitor's crate, so by themselves they miss the aim of a smaller monitor.
