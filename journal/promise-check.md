# Checking the promises from outside

The check was written apart from the system, from its documents alone, and sees it only through NBD, the command line and
`cluster.json`. [docs/guarantees.md](../docs/guarantees.md) lists the five promises and the scenario for each.

## What was promised, and the last check

The list was made afresh at the end, from the design, the interface, the README and `docs/`. The check was run on `889544c`, where it
found one stall, and again in full on the final code, `5adfc66`. These are the results of the latter.

| promise | checked by | result |
| --- | --- | --- |
| 1 to 4 of the README; requests wait and get no error; open volumes work without monitors; a failed gateway's volume can be taken | all 75 scenarios that need no FUSE disk, on quiet 8-core machines | passed |
| the same, on a busy 32-core machine | the same | passed |
| the same, with disk faults from outside the process, and torn sectors | 11 runs on a FUSE disk, two of them `power-loss` | passed |
| the same, on separate machines | below | linearizable, with no error |
| the runbook: stalled groups, `declare-lost`, lost blocks, a full cluster, drains, rebuilds, old and empty monitors | their scenarios | passed |
| the interface: `cluster.json`, restarts from `argv`, errors, `status`, past a silent monitor in 2 s, no quorum said in 10 | 47 checks by hand | all held |
| failover's figures | `bench/failover` | below |
| 5: repair completes | `rebuild`, `drain`, `death-in-rebuild` | passed |

**Not checked by this record:** promise 5's latency and the figures for gray
failure, speed and scale, which have their own benchmarks; vhost-user-blk, block status, security and the monitors' restore,
which have tests written along with them.

### On separate machines

Six two-core machines with a node each, three with a monitor too and two with a gateway, and a seventh that recorded
(`ballast verify --watch 215s`). The round trip was 1 ms or more. Power loss dropped whatever had not been synced.

| fault | longest wait |
| --- | --- |
| power loss of a node's machine | 0.35 s |
| a machine with a node and a monitor is cut off, and loses power meanwhile | 1.4 s |
| a one-way partition of one machine | 0.35 s |
| three against three for 12 s; every machine alone for 8 s | 12.6 s; 8.5 s |
| power loss of all six, three times, the last 2 s after a restart | clients reconnect |
| power loss of a gateway's machine; a machine paused; a disk capped at 20 operations a second | 0.36 s; 0.34 s; 0.18 s |

770,187 requests were answered, on 108,570 blocks, and 4,524 were cut off with their gateways. Every block was linearizable, no
request got an error, and a scrub found no copies that differed. Runs on `c2c5c56` and `889544c` went the same way. In this run only the capped disk
was sidelined. In the one before, four verdicts fell on nodes whose disks we had not touched. These machines share their disks and
processors with others, so we cannot say whether those were false.

### Failover on nine nodes

`bench/failover` on three quiet 8-core machines, disks in memory, 4,000 requests a second. The worst of three runs. No request
got an error. The bytes that changed are estimated from the count of writes.

| a node is | longest stall (limit) | on its return after 40 s (limit 50 ms) | copied / changed (limit 2) |
| --- | --- | --- | --- |
| killed | 62 ms (250) | 12 ms | 1.05 |
| paused | 347 ms (500) | 4 ms | 1.05 |
| cut off | 353 ms (500) | **189 ms** | 1.08 |
| stopped with SIGTERM | 4 ms (50) | 4 ms | 1.05 |

**The 189 ms is a miss.** The other two runs gave 1 and 4 ms, and six runs on earlier commits gave 6 ms at most. Its cause is
not known, as the benchmark kept no logs. It is close to TCP's least retransmission time, but that is only a guess. It was later reproduced and cured:
see [endless-waits.md](endless-waits.md).

## What it found

No limit, load or seed of a scenario was changed to make it pass. The harness was corrected once, with a second reader: it
sent an order to a node that was still starting, and now waits for the node to listen. The judge was made stricter once: it marked garbage
with a stamp that the shared search had since come to use itself, and now refuses garbage before searching.

| scenario | what went wrong | what became of it |
| --- | --- | --- |
| `empty-disk`, `old-disk`, `two-old-disks`, `two-old-disks-cold` | with two stale members, groups stayed stalled though a good copy was back | fixed |
| `flipped-bytes` | scrub counted 17 for 16 spoilt blocks | fixed: it counts tenants' blocks only |
| `barely-old-disks` | **acknowledged writes lost.** Two disks were rolled back by one write, with the third member dead. A new interval's no-op hid the short log from the gateway's check | fixed |
| `barely-old-disks-cold` | **the same,** with every process restarted, so that only the dead member knew | a group with no witness now waits 20 s for its third member. A gap remains: see below |
| `barely-old-disks` again, one run in three; `old-and-barely-old` every time | **stale reads.** A disk that was known to be old vouched for one that was not, and the wait was skipped | fixed: the primary keeps the wait itself |
| `reconnect`, `take-from-cut-off` | with every disk slow, writes to part of a block starved for over 180 s | fixed: the primary dropped its base for the merge at each tick |
| `reconnect` | on the same disks, large writes managed 17 MiB/s, with some 11 disk waits in series | fixed: the store keeps more in flight |
| `random-mix`, once, on a busy machine | after kills, pauses and sick disks had overlapped, ten groups stayed stalled for over 40 s with every node alive. No answer was wrong | fixed in `b5d58ab`: a backup whose tails were over budget refused the peering that would have freed them. The simulator matched the symptoms; the logs did not prove the cause |

The first 55 scenarios, which covered what the design lists, found stalls but no wrong answer. Every wrong answer came from
making one fault as small as it can be: a disk that goes back by one write, not by a second.

## The gap that remained

It has since been closed: see [markers.md](markers.md).

If two of a group's disks both lose their last 0.75 s or less, and the third member stays away for more than 20 s, the group
goes on without those writes. This is three faults at once, beyond promise 3's "no single" one, but the interface says that
stale members wait "even where they would make a majority". Nothing tells such disks from current ones, so the only full remedy
is never to go on without every member, and then a power cut from which one node does not return needs an operator. We chose the
wait. Its price is the 20 s that `one-stays-down` stalls.

We entered the gap on purpose, by running `barely-old-disks` with `rebuild-after 2s`, which then shortened the wait. Two runs of four
lost writes. We had believed that a gateway which saw the acknowledgements would then never read old data. It did, once the third
member was back; only its writes to the group went on waiting, while `status` said that all was well. Since then the wait is fixed at 20 s,
and the returning member refuses that gateway too, but only until it restarts. The latter has not been checked from outside.

## The checks can fail

Besides the planted bugs of `crates/verify/tests/planted.rs`, the real program was built with one rule removed at a time:

| removed | scenario | result |
| --- | --- | --- |
| waiting for every member's disk | `stalled-disk-no-monitors` | 3,884 writes acknowledged past the stalled disk |
| stalling with one member | `two-of-three` | 552 writes acknowledged by one node |
| a restarted monitor's sync | `two-old-monitors`, `forgetful-voter` | monitors that must wait answered |
| draining before a client reconnects | `reconnect` | not linearizable |
| durable writes to the device | `power-loss` | the cluster did not come back |
| request ids | `kill-node`, `pause-primary`, `cut-gateway-node` | **all passed.** `lost-answers` was written for it, and is not linearizable |
| the fence before a first read | `kill-gateway`, `take-from-dead` | **both passed.** The window is too short to hit with real processes; only the simulator catches it |
