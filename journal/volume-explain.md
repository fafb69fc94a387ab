# Why was my disk slow?

## The problem

A volume's tail is what Ballast is for, and a volume had no history. Its plot began when its page was opened, and Prometheus had only a count of requests over 2 ms.
One tenant at its own limit made the cluster's p99 read 164 ms, and fed the alert.

## Record, and do not guess

The easy design lines a volume's slow minutes up with the events. A flood and a limit leave no event, and a large fleet always has some node lagging, so it would always find a culprit.
Instead a late command's life is cut at moments that somebody knows (`gateway/src/blame.rs`):

| stretch | who knows it | put down to |
| --- | --- | --- |
| until the limiter's clock allowed it | the lane | limit |
| from then until the lane took it, and any time for which the lane's timers were overdue | the lane | gateway |
| held back for credit | the lane | that node's disk |
| from the first try to the one that was answered | the lane | the node that did not answer or was dropped; a stall if the map showed under two live members |
| in the node | the node | its disk |
| of that, after all members but one had the write | the primary | that member's disk |
| the rest | nobody | unknown |

A disk's time goes to its node, unless the node says that repair, or another volume while work was queueing, had two thirds of its work. That one step is an inference:
a disk that is both sick and flooded blames the flood. A sample keeps one total for each cause, and a Boyer-Moore vote on its culprit, so nothing grows with the fleet.

Who crowds a disk took five tries, all but the last run once, against a flood of 256 KiB requests on disks of 8 MiB/s:

| option | result |
| --- | --- |
| the busiest user of the last whole second, as in `top` | steady seconds were right, but the first two, with the only request of 334 ms, blamed "the disks in general" |
| a running vote | the first second was right, and 6 of 8 in all. The wait for a backup was still its node's, since only the primary's crowd was known |
| the same, with a backup's crowd in its acknowledgement | 7 of 8, and the eighth named an innocent node. I guessed that the vote forgot its leader too soon |
| the same, never forgetting a volume's lead | 4 of 8, so that guess was wrong. The node had to call itself saturated, and a flood that queues at its gateway or in the device does not make it so |
| **the same, also going by the gateways' word that there is a flood** | 8 of 8 in each of four runs |

## Where the history lives

| option | why not |
| --- | --- |
| at the monitors | 60,000 volumes for 1,440 minutes are 3.5 GB, and a new leader would have none of it |
| in Prometheus alone | a histogram and causes for each volume are a million series, and not everybody runs it |
| a ring file for each volume | it survives a crash to the second, but costs system calls for each busy volume in each second |
| **a thread in the gateway, saved to shared memory each minute and at a reload or stop** | chosen: at most 20 MiB of samples. A crash loses up to a minute |

Only the last was built. The leader asks every gateway, so a volume's history follows it through a migration with no record of where it has been.

## What it costs

`bench/instructions` counted these for each request, on the simulator's test build (`opt-level` 1), leaving out the cipher and the checksums. "Before" is a build from a few commits earlier, not the exact parent.
The gateway's thread of histories is not in the simulator. It does one step for each busy volume in each second.

| | instructions before | after | allocations before | after |
| --- | --- | --- | --- | --- |
| a write, in the nodes | 206,329 | 207,259 | 21.20 | 21.16 |
| a write, in the gateway | 34,786 | 35,239 | 1.00 | 1.00 |
| a read, in the nodes | 43,072 | 43,282 | 0.08 | 0.08 |
| a read, in the gateway | 29,286 | 29,735 | 1.02 | 1.02 |

That is 0.6% more for a write and 0.9% for a read, against a budget of 2%. Those requests were on time. A late one also has its time divided up, which was not counted.
