# One lane until it is busy, and how a volume moves to another

**The problem.** A gateway began with up to four lanes, and dealt its volumes out as they opened. To the cluster each lane is a gateway: a life in the map, a lease,
a subscription, a whole map and a key for every node. So the target's 1,000 gateways were 4,000, and every figure of the cold start had been taken with `--lanes 1`.
A real gateway has 2,000 requests a second, and a trial with one lane took 0.70 to 0.78 of the processor time of four.

Filling one lane first is easy. The hard part is a volume that turns busy after it has opened, which [lane-threads](lane-threads.md) left unbuilt.

## The options for a move

| option | outcome |
| --- | --- |
| Detach on one lane, and attach on the other | Not built. In between, another gateway can take the volume, and a crash leaves no record of its guests, so none would be barred. |
| Reload one lane: end its life, and resume its volumes on any | Not built, though release 0.4's monitors would do it. It pauses every volume of the lane, takes a step of the map, and every group then needs a fence. |
| All lanes share one life, and the monitors know only the first | Not built. A move would need no monitor, and fencing would cover every lane, so **this is the design to try for one volume on several lanes.** But nodes, keys, reminders and proofs all go by lane today. |
| **One entry gives the hold to another lane of the same gateway** | Built. It needs format 10, takes no step of the map and no fence, and pauses only that volume. |

The volume and its clients leave the first lane as one value, once nothing is under way. Neither lane serves it until the monitors have answered. A refusal is committed
too, by raising the holder's token, because the first lane then goes on and a stray copy of the request must do nothing. The new grant waits for its map like any other, which is all
that a read from one member needs. The guests are not saved and restored as in a reload: the same objects go to another thread, so TLS and vhost's mappings are untouched.

**What it costs.** If the monitors lose their quorum during those milliseconds, that volume waits for them, though other open volumes go on. A move begins only while the leader
is answering both lanes. While a cluster is still in format 9 nothing can move, so volumes are dealt out as before, to lanes that begin as they are needed.

## One map and one feed

We meant to share one map and one feed among a process's lanes. With lanes that run only while they are needed, a calm gateway has one of each anyway, and
the cold start has no others. A further lane begins with a copy of the first's map, and then **has its own subscription.** Sharing that would save work only on a hypervisor that fills a core.

Three things had relied on every lane being there.

- **Proofs.** The first lane answers for those of all lanes that are not running, as a process with fewer lanes already did. A lane that ends leaves its own with the first.
  It ends only a minute after its last volume, because restarted nodes wait only for lanes that run. Its last word has the leader retire it, or they would wait for it for 15 s more.
- **A crash.** The old process's lanes hold their volumes until they boot again, or for five seconds. So a new process starts as many as the map shows for it, and asks for that map at once.
- **Pages.** Each thread's pool was leaked when the thread ended, which no thread used to do. The next thread now gets it.

## Which volumes move

A lane that works for three quarters of its time sheds half of the difference to a lane with room. We first weighed a full lane's volumes by what they might want, and a lane with room by
what it does. On paper that sends volumes to and fro for ever, so the two measures are now never compared with each other. Loads decide while some lane has room. Once all are full,
their loads say nothing, and they even out their numbers of busy volumes.

The load is processor time. So a lane that is starved by its host does not count as busy, and another thread would not help it either.

`BALLAST_RESTLESS_LANES` moves volumes ten times a second whatever the load. `guests/lanes.rs` uses it beneath NBD, NVMe and vhost guests, with snapshots and reloads.
`sim/tests/protocol/lanes.rs` races moves with elections, lost answers and dying nodes. The random seeds from 31,250,000,000 on move volumes among all their faults ([crews](crews.md#in-the-seeds)).

## Figures

These two are single runs of a debug build, on four cores of a crowded machine.

- Six volumes were flooded with small reads. The second lane began 1.5 s after the gateway, and three volumes moved, in 4.9, 5.5 and 6.0 ms each. Under heavier crowding the lane never got
  three quarters of a core, and nothing moved.
- In a cluster of release 0.4, a new gateway replaced a killed one of four lanes. It started four, ended three a minute after their last volume, and started them again for the next load. No answer was wrong.

In [a thirtieth of the fleet](crews.md#figures-of-a-crew-on-one-thread), one lane in place of four takes 0.73 of the gateways' time, and 0.93 of all. It brought p99 from 28 to 139 ms down to 5 to 12, with no other change.
With default settings 9e875e96 costs what 524804dc does with `--lanes 1`. The cold start was not timed.

These are from `bench/requests --up='--lanes 4' --seconds 2`, three runs each in turn on 32 quiet cores, without link-time optimisation. 9e875e96 also has the new cipher, and changes to checkpoints.

| | 524804dc | 9e875e96 |
| --- | --- | --- |
| a write; a read, at depth 1, median µs | 338 to 367; 157 to 184 | 299 to 324; 143 to 175 |
| reads a second at the peak, from 16 volumes that began on one lane | 360,000 to 387,000 | 353,000 to 447,000 |
| writes of 1 MiB: a second; the gateway's µs | 1,088 to 1,258; 1,081 to 1,153 | 1,125 to 1,302; 914 to 956 |
| reads of 1 MiB: a second; the gateway's µs | 3,060 to 3,266; 1,101 to 1,142 | 2,942 to 3,236; 1,106 to 1,174 |
| their p99, ms | 40 to 44 | **60 to 70** |

So moving volumes keeps the peak. **The tail of large reads is half as long again,** with a lower median. Their volumes were [slow to spread](flat-profile.md#reads-of-1-mib).
