# More threads for a full lane, and fewer for calm ones

**The problem.** One volume lives on one lane, whose thread was full at 150,000 to 180,000 requests a second. We wanted 2.2 times that. At the other end, several lanes cost more than one when they have little to do.

All figures are from `bench/requests` on a quiet EPYC of 32 cores, with thin LTO: three runs of 2 or 3 s, in turn with 7c67ab9b.

## One volume

| option | outcome |
| --- | --- |
| Several lanes hold the volume, and share each group's last interval | Not built. Leases, doors, limits, drains and snapshots' pauses all go by lane, and a guest with one connection would gain nothing. |
| Each chunk belongs to one lane | Not built, for the same reasons. It also hands every request off twice. |
| **The lane lends its socket to a courier thread** | One machine still makes every write, so no rule of safety changes, and the simulator needs no new case. |

A profile put a third of the lane's time in the transport, and an eighth in writes to guests. So we expected 1.9 times the rate from moving both.

| thousands a second, 70% reads, four connections | 7c67ab9b | with a courier |
| --- | --- | --- |
| 256 requests in flight | 172, 153, 149 | 198, 197, and 76 while the host withheld processors |
| 1,024 in flight | 177, 179, 166 | 235, 243, and **99** with a p99 of 48 ms, which we have not traced |
| the gateway's µs for a request, in those two | 6.3 to 7.4 | 11; 8 |

**That is 1.3 times by the medians, so the target is missed.** The gateway's time for a request grows by a quarter to a half. We suspect that this is the payload, which now crosses cores twice, and the wake-ups, which are dear on that machine.
Two whole lanes do 300,000 reads at 7 µs, where one with a courier did 190,000 to 245,000 at 10. So the next things to try are to verify reads on the courier, and then the first option above.

Two rules for when to take help were wrong.

- We gave help up when the lane's thread was under 35% busy. But a helped lane spends half of its time on waking at any load, so it kept its help at a depth of 32, for 23 µs a request. It now compares its rate with the one at which it was full.
- On eight cores, help raised the cost of a read at the peak from 17 to 20 µs to 21 to 25, and gained nothing. It now needs six processors for each lane.

The first test of the courier found that messages for a link could overtake each other as the socket came back.

## Calm lanes

7c67ab9b with one lane needs 259 to 289 µs for a request at the target's load, against 298 to 327 with its default on eight cores. But its reads then peak at 0.65 of the rate, so a busy volume would have to move between lanes.
That takes the monitors, and leaves a moment in which nobody has its guests on record. We did not build it.

We guessed that the saving came from one warm thread, and not from one machine. So 19ffcfbf ran all calm lanes on one thread, through a nested epoll, and moved a busy one to its own.

| µs for a request | 7c67ab9b | one shared thread |
| --- | --- | --- |
| the target's load | 301, 314, 326 | 307, 327, 336 |
| 4,000 writes a second | 433, 446, 484 | 454, 441, 486 |
| the median latency of those | 507, 521, 580 | 568, 561, 608 |

It saved 0.3 wake-ups in 5.6, and no time, so it was removed. The guess was wrong, or the second epoll costs what it saves. Filling one lane first remains to be built.
