# Changes of leader

## A starved monitor kept taking the lead

On 128 machines one monitor, whose host took half its cores, was elected eight times. A monitor counts as [slow](slow-monitor.md) only if it waits in every quarter of a second.
A starved machine rather stops for long and then runs well, and monitors stand in the order of their numbers.

| option | outcome |
| --- | --- |
| have it stand back for a second, as a slow one does | Not built. After a hiccup that all had shared, every election would take a second longer |
| report its stalls as the delay that it would have as a leader | Not built. One stall in each follower would keep a leader with a sick disk for a minute |
| after a wait of 200 ms, it stands last and is handed the lead last, for a minute | Built, and not enough. Where its own stall had ended the quorum, it still won in the simulator |
| besides, a monitor that is asked for its vote by such a one stands itself, once in an election | Chosen, with the last |

Each monitor remembers the waits that the others' messages already report, so no message changed. If all have stalled, an election among three takes 150 ms longer.
A leader that stalls now and then keeps the lead, until a stall outlasts the election's timeout. In the simulator a monitor that stops for 700 ms in every 2 s led in none of 18 changes.

## What a change costs the fleet

In the simulator, with 384 processes, a leader's death costs each 10 more messages, and its silence 6. Its absence and return cost 2 a second, and no group changes. An open waits through three elections in a row.

These are of `bench/shape` at the whole shape on 32 cores, with the leader killed and started 4 or 5 s later. Each row is one kill, and latencies are the median generator's p99 in milliseconds.

| build | killed | back | nodes on leave at the end |
| --- | --- | --- | --- |
| fronts, with `perf`, on a noisy host | 224 | **2,318** | about 6 |
| with fewer polls and a wary new leader, with `perf` | 32 | **1,197** | about 31 |
| the next kill of that run | 193 | 18 | 2 |
| with fewer polls alone | 22 | 12 | 7 |
| the next kill of that run | 65 | 10 | 3 |
| with dials at odd times, on a noisy host | **no figure** | | |

The last run was stopped after 100 s, about 15 s after it should have ended. So it may have collapsed too, and **the collapse is not shown to be cured.**

**The collapse on a return** was seen twice more, and has these parts.

1. Every process dialled the dead monitor once a second, so all 2,500 shook hands with it within a second of its return. Meanwhile it spent a second of one core, at the highest priority, on its log.
2. On one machine that takes the ten idle cores. Healthy nodes are then late, and the leader, which has had only seconds to learn what is usual, puts them on leave: 62 in one run.
3. Leaves and lateness [feed each other](budgets.md). Pings went from under 10,000 a second to 40,000, and no core was idle.

The first part is inferred from the code and from the moment at which each collapse began. A large fleet now dials a lost monitor at odd times within 10 s, and asks for a new leader at most eight times a second.
On separate machines a process pays only for itself, so the first part is mostly this benchmark's.

**The 131 groups that were left unclean** are one node's. Each time that we looked, the unclean groups were those of the healthy nodes that were on leave at that moment, at 131 for each.

**A wary new leader was a wrong guess.** For 2 ms for each process, it granted five leaves a second and held them against nobody. The one run with it collapsed, just after that time had passed, and the one without it did not.
That is too little to judge by, so it is in the history and not in the program.
