# What the profile of a request shows, and what following it gave

**The problem.** A request in the fleet's shape costs about 290 µs with crews, and 160 is wanted. Reads of 1 MiB run at 0.69 of Ceph's rate, and their p99 had risen by half. One volume through vhost had lost a tenth.

Unless a figure says otherwise, it is a share of `perf`'s samples in one run of a release build without LTO, on four cores of a crowded machine. Such a machine is never idle, so it shows too little waking.

## Small requests

**It is flat, but for the kernel.** This table is from a thirtieth of the fleet at its full load, in crews of four, on 32 cores of a noisy host. It gives shares of all the nodes' and lanes' samples.

| | kernel | our code | the C library |
| --- | --- | --- | --- |
| nodes | 30% | 26% | 4% |
| lanes | 25% | 14% | 2% |

Sending takes 29%, with the receiver's half of the loopback and its waking, and `epoll_wait` 9%. The three functions in which the kernel wakes and switches threads have 26% between them. No function of ours has 1%.
**So 160 µs is out of reach there while a write takes six datagrams:** the kernel alone took 150 of that run's 275.

| suspect | what we found | what was done |
| --- | --- | --- |
| Walks of idle groups | The tick of groups took 2% of the nodes' time, and that includes the busy ones. On the 32 cores it was 0.1%. A node with no load uses 1.1 ms a second, which is 0.5% of what it uses at the target's. | Nothing. |
| The alarm | Nodes set it 0.7 times for each request, at a low load. That takes 8.8 µs for a deadline 0.2 ms away, but 1.7 at 2 ms and 0.9 at 20. On the 32 cores it was 0.5%. | Nothing. |
| The file of proofs | One `write` for each turn with an answer, and 1.7% of a lane. | Nothing. To map it would change a file that 0.4 reads. |
| A connection's input | Small requests wandered through all 64 KiB of it, so none was in the cache. | It is rewound when empty. That was not timed alone. |
| Fresh memory | Page faults and new pages of the disks' files took 13% of the nodes' time, since a journal of 256 MiB never wraps in a short run. | Nothing. With journals of 64 MiB, on 32 cores, a request cost 287 to 292 µs, against 281 to 294. |

**What is left is timers.** On 128 machines, at a twentieth of the target's load, a request took 10.6 turns for 7.2 datagrams. A lane wakes for its sweep 10 ms after a request that has long been answered, and each node of a crew
has its own tick. The next things to try are to cancel that sweep, and to let slack timers wait for the next datagram.

## Reads of 1 MiB

**The tail came from moves between lanes.** A volume had 20 ms to come to rest, and these requests take as long. So most attempts paused a volume for nothing, and it then rested for a second or two.
On 32 cores sixteen such volumes took five seconds to spread over four lanes, and the benchmark lasted three. A move now waits for four times the lane's usual latency.

| `bench/requests --up='--lanes 4' --seconds 2 read-1m`, three turns of one build on 32 noisy cores | a second | p99, ms |
| --- | --- | --- |
| 20 ms to come to rest | 2,262, 2,242, 2,473 | 92, 90, 74 |
| four usual latencies | 2,481, 2,615, 2,981 | 76, 55, 53 |

The moves that succeed still pause their guests within so short a run. Release 0.4 was not run beside these, so we do not know how much of the rise is left.

**The rate is bound by passes over the data.** A block is copied six times, hashed twice, sealed and opened, and the kernel zeroes the pages of two sockets. The copies into and out of datagrams, which sealing out of place could save, are 7% of the
samples. The node's own check of the hash is 3%, and is how it finds damage. To match Ceph would take a third less, so nothing was changed.

## vhost

The ledger of owed writes takes 5.2% of a full lane with 30% writes, and asking it for earlier tries 1.2% more. So it explains over half of the tenth. We blamed its trees, and replaced them by a hash table and a vector that allocates nothing.
**That gained nothing:** 5.5 and 5.6% against 5.2 and 5.1, in two runs each in turn, so it was reverted. A fifth of its time is system calls, and we suspect that the rest is misses of the cache.

## Folds that sweep were not built

They need eight times the loose checksums, which the image of an existing disk has no room for. A run of pages must also all be on one side, and today each page changes sides by itself. So this is a change of the disk's layout.

## A move still waits for the monitors

lanes-1 now has a test, and no mend. The first lane cannot go on while it does not know the answer: if the entry has been committed, a takeover would end only the other lane, and would not fence the first one's writes.
The monitors would have to count both lanes as holders until the second has accepted, in takeovers, leases and snapshots' pauses. One life for all of a process's lanes would end the question, and is also what one volume on several lanes needs.
