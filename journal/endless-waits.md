# Waits that never ended, and one that was too long

None of these lost data. Each but the last has a test or a seed.

| what waited | why | now |
| --- | --- | --- |
| a gateway cut from the monitors, with only writes to a dead primary outstanding | it heard of maps only in refusals, and the dead send none | it asks the group's other members in turn |
| the same gateway, over 32 epochs behind | nodes kept 32 deltas, and passed on nothing else | they pass on the whole map, resting 10 µs for each group in it |
| confirmed reads, if the monitors stopped with a promotion outstanding | the primary kept silent, as the learner might already lead | it asks the learner too, so no promotion holds up such reads any more |
| a group whose copies were all old or blank | there was no command | `node salvage` |
| a gateway's clients, dropped again and again | a boot of its dead forerunner, ten seconds late, ended the live incarnation. Found once the simulator had such delays | a boot must name the incarnation that it ends |
| two stale members, with a block rotten on the third (seeds 3912 and 5299) | each waited for the other to supply it | a stale member says that it has nothing |

`bytes_copied` could also lag when `status` first showed clean, because it came only in heartbeats. It now rides on the promotion,
and so is in the same entry of the log.

**Salvage names a node.** We meant the cluster to pick the best stale copy. But a disk that was blank and had just begun to learn has
the highest position and hardly any data, and one that was merely old has the reverse. The operator knows which disk is which.

**Not cured.** A member of a pair with no slot for an entry still holds its group up. The entry can neither commit nor be withdrawn
within its interval, and the next interval inherits it. The planner used to count that member as a second copy, and so waited even where
other nodes had room. It now feeds a substitute, as it would for a dead member. That leaves a cluster with no room anywhere. To withdraw the entry, peering would have
to choose the *shorter* log of two witnesses. That is sound, but the primary could then teach nobody until it had every report, which is every failover's price for a rare wait.

## The 189 ms as a cut healed

One run of `bench/failover` had it, and we guessed at TCP's retransmission timer. Twelve cuts of 3 s in one run brought it out. The
figures are the longest wait in the 2.5 s after each healing, with nine nodes of a debug build, on a very busy machine.

| | healings | the worst three, ms | the node was kept out until the next cut |
| --- | --- | --- | --- |
| before | 12 | 202, 82, 27 | never in this run |
| a pending dial is hurried | 36 | 104, 41, 36 | 9 times |
| and a stalled link is dialled afresh | 24 | 25, 22, 21 | never |

By the code, a gateway went on dialling a node that was down, since each failed dial led to a ping. Such a dial tries only twice a
second, and the node could be primary again before the next try. Since links have come to outlive a cut of up to 20 s, a
retransmission that has backed off does the same for up to a second. The monitors' log showed that: peers that could not yet reach
the node had it judged as cut off, for 3 s or more.

Shorter timers would add to every overload. Instead, the first message for a peer after half a second of saying nothing to it is
taken as news that it is back. A pending dial then tries at once, and a link that has lost the same packet three times is replaced.
