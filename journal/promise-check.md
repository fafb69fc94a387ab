# Checking the promises from outside

The check is written apart from the system, from its documents alone, and sees it only through NBD, vhost-user-blk, the command
line and `cluster.json`. There are two, which share no code. *Scenarios* belong to `ballast verify`, and
[guarantees.md](../docs/guarantees.md) gives those for each promise. *Plays* belong to `crates/verify/outside/check`, which uses libnbd
and has a judge of its own. Every play ends with all read back, a scrub, and no panic in any log.

## What is promised, and the last check

The list was made afresh from the design, the interface, the README and `docs/`, before reading the one before it.

The whole check ran four times, each after more fixes. The last code is `402a195`.

| commit | scenarios | plays | on separate machines | simulator |
| --- | --- | --- | --- | --- |
| `7c72a76` | 90 of 90 | 33 of 33 | no wrong answer; finding 7 | |
| `cc54668` | **89 of 90:** finding 8 | 33 of 33 | no wrong answer | **4 of 1,337,000 seeds failed:** findings 9 and 10 |
| `0fe9107` | 90 of 90 | 33 of 33 | no wrong answer | 527,000 new seeds passed |
| `402a195` | 90 of 90 | 33 of 33, with 4.5 million answers | no wrong answer | |

The last three also passed six scenarios on a FUSE disk, `power-loss` among them. `0fe9107` ran on quiet 8-core machines, and the
others on a busy one of 32.

| promise | checked by | result |
| --- | --- | --- |
| (1) An acknowledged write is durable on every acting copy, and on two at least, with no flush | its scenarios; `blackouts` and the storms, which tear unsynced sectors; power loss on separate machines | held |
| (2) Each block is linearizable and atomic, down to writes of one byte, across failover and rebalance | every scenario and play | held |
| (3) No single fault loses data | its scenarios; the storms, with two or three faults at once | held |
| (3) An old or empty disk catches up first, even where stale members would be a majority | `long-absence*`, `two-old-of-five*`, `old-survivor`; `storm-with-amnesia`, `anything-goes`, `all-monitors-old*`, `only-monitor-old`, `monitors-barely-old` | held, after findings 1 to 4, and 9 |
| (4) Corrupt or stale copies are found, repaired and never served | `flipped-*`; `mixed-ages`, `torn-copies`, `partly-zeroed`, `wrong-disks`, `rotten-monitors` | held, after finding 10 |
| (5) Repair completes | `rebuild`, `drain`, `death-in-rebuild`; `repair-at-peak`, `storm-when-full` | held, after finding 6 |
| (5) p99 stays within 2x meanwhile | fio, below | **missed in one run of 14** (3.03x); the others within 1.64x |
| Requests wait, and get no error but ENOSPC, or EIO for a block with no good copy | every scenario and play | held |
| One gateway at a time; a client's former self never overwrites it | `take-from-*`, `reconnect`; a tenant in the storms that keeps changing gateways | held |
| Open volumes work with no monitor, or none in reach | `no-monitors`; `gateways-cut-off` | held |
| vhost-user-blk finishes each request once, across a gateway's death | a tenant in most plays | held |
| Trimmed blocks are zeroes, and block status calls no data a hole | every read-back of a play | held |
| Groups split online, with every promise kept | `grow`; `grow-in-storm` (6 to 48 nodes, three splits), `old-across-splits` | held |
| Losing a relay costs only time | `storm-with-relays`; separate machines | held |
| A command is never stale, passes a silent monitor in 2 s, and fails in 10 | an operator in the storms; 47 checks of the interface, by a throwaway script | held |
| `times_sidelined` does not count crashes, pauses or cuts | `no-verdicts` | held |
| A restore keeps every write to a volume in the backup; `salvage` and `declare-lost` end their waits | `restore*`, `salvage`; `declare-lost`, `site-power-cut` | held |
| Roles, grants and revocation hold across restarts; renewal breaks no connection; a new signing key shuts out the old | `roles`, `grants`, `revocation`, `renewal`, `new-authority` | held |
| Nobody sees another tenant's bytes; deleting frees the space | `old-bytes`, `restore`; `full`, `recreate` | held, after finding 5 |
| Garbage at a port, or a daemon started twice, harms nothing | `garbage-at-ports`, `started-twice` | held |

### On separate machines

Six two-core machines with a node each, five with a monitor too and two with a gateway. A seventh ran a third gateway and both
checks' clients, one of them over vhost-user-blk. Four of the seven used relays, and in the first run all did. Power loss dropped whatever had not been synced; it
left the kernel running, so we removed the markers ourselves.

On `402a195`, 1,368,219 requests were answered through the faults below. Every block was linearizable, no request got an error, and a scrub
found no copies that differed. Its waits for each fault were not kept: a step that came after the verdicts, and waited for a
probation to end, ran out of time. So these are the worse of the runs on `cc54668` and `0fe9107`.

| fault | longest wait |
| --- | --- |
| power loss of a node's machine; the same, with disk and monitor then blank | 0.36 s; 1.0 s |
| a machine with a node and a monitor is cut off, and loses power meanwhile | 1.5 s |
| a one-way partition of one machine | 1.6 s |
| three against three for 12 s; every machine alone for 8 s | 13.0 s; 9.0 s |
| power loss of all six, three times, the last 2 s after a restart | not timed apart; clients of those gateways reconnect |
| power loss of all six, from which one returns only after 34 s | 34.4 s, as guarantees.md says |
| a machine paused; 10% of one's packets lost and 10% reordered | 1.4 s; 0.26 s |
| one clock two hours ahead and one behind, and the latter's machine loses power | 0.35 s |
| a disk capped at 20 operations a second | 0.38 s |
| a relay paused; one killed | 0.14 s; 0.27 s |

In each run, one to five verdicts fell on nodes whose disks and links we were not touching. These machines share their hosts
with others, so we cannot say whether they were false.

### Promise 5, timed by fio

`time-rebuild`, `time-drain` and `time-undrain`, on 8-core virtual machines: nine nodes on FUSE disks of 200 MiB/s, eight volumes,
4,000 requests a second, 70% writes. The healthy p99 was 0.6 to 0.8 ms. fio times a request from when it is sent, and not from when it was due.

| case | commit | worst volume, in each run | worst 10 s, all volumes | clean after |
| --- | --- | --- | --- | --- |
| rebuild | `402a195` | 1.51x, 1.50x, 1.44x | 1.57x | 14 to 20 s |
| filling an empty node | `402a195` | **3.03x**, 1.17x, 1.17x | **3.78x** | 33 to 47 s |
| rebuild | `cc54668` | 1.53x, 1.39x, 1.60x | 1.64x | 16 to 22 s |
| drain | `cc54668` | 1.52x, 1.45x, 1.44x | 1.51x | 14 to 16 s |
| filling an empty node | `cc54668` | 1.32x, 1.19x | 1.43x | 27 s, 142 s |

**One run of fourteen broke the promise.** Its p99 went from 0.62 to 1.81 ms. We do not know why: the host was shared, and a run that
ends well keeps no logs. [repair.md](../docs/repair.md) has the figures from a quiet machine, and at heavier loads.

### Not covered

- What guarantees.md says that nothing can tell: every acting member going back by under 0.75 s, or every monitor
  forgetting only what no node has seen.
- A real reboot, a real disk's write cache, and clocks that run at different rates.
- Faults on more than 48 nodes. [scale.md](../docs/scale.md) has its own checked runs, and they did not all end well: at
  1,500 nodes and peak load, on crowded hosts, some requests were never answered after a power loss.
- Members that lie, tokens, NBD over TLS, the dashboard and metrics. Only the tests written along with them try these.
- Narrow races in the admin API. `roles` passed while a revoked admin could still give orders through a monitor that had just
  restarted. A reading of the code found that (`e0fff25`).

## What it found the second time

No limit, load or seed was changed to make anything pass.

| | found by | what went wrong | what became of it |
| --- | --- | --- | --- |
| 1 | six `long-absence` scenarios, all of them | **lost writes.** The known gap: two disks barely old, and the third away for over 20 s. The earlier scenarios brought it back in time | `d8f5857`: no timer ends the wait ([markers.md](markers.md)) |
| 2 | three with two stale monitors of five | **a volume forgotten,** the other known gap | `d8f5857` |
| 3 | `all-monitors-old-cold` | **acknowledged blocks read as zeroes.** Every monitor went back to before a drain, and named nodes that no longer held the data | `2af740d`: monitors that hear of a later map stop |
| 4 | `monitors-barely-old` | **a stale list.** All that the monitors forgot was one volume, so no map was later. The first fix failed two runs of three: the leader answered before any heartbeat had come | `26e30d9`, `75511af` |
| 5 | `restore` | **another tenant's bytes.** A backup restored twice gave out the same volume numbers twice | `b6aaed2` |
| 6 | `death-in-rebuild`, 2 runs of 15 | repair never ended, on disks that tenants saturated | `f6d010d`; the same 15 seeds then passed |
| 7 | separate machines | tenants waited 9.9 s for a capped disk, as verdicts on two untouched nodes had spent the budget | `fcf40eb`; 0.38 s in the next run |
| 8 | `pause-in-rebalance`, on `cc54668` and an overloaded machine | a volume of large requests was held to a few MiB/s, as its least window was reckoned from its quickest piece | `53b3b80`. Only a unit test recreates that overload |
| 9 | the simulator, 1 seed of 1,337,000 on `cc54668` | **lost writes.** After a cold start, a silent member was dropped in favour of two barely old disks | `d3c8a5c` |
| 10 | 3 more of those seeds | a scrub missed a lost write in a checkpoint that was in flight. Recovery found it, and nothing was lost | `d3c8a5c` |

The storms and the mishaps to disks found nothing. Findings 3 to 5 came from asking what else can go back in time, and
what happens the second time.

## Checking the checks

- **The judge could pass a wrong history.** A write that a deposed gateway acknowledged after a takeover was allowed not to
  have landed. Now it must have (`92921d9`, with a test). No scenario changed its result. We found no other hole, and the search is
  compared with brute force. A scenario mostly reads back only 64 KiB on each side of a chunk's edge, which large writes exceed; a
  play reads back every block that it touched.
- **The disk fuzzer had been loosened too far.** Its demand that a store reopens was wrong, as a forger can set a counter
  just short of its limit. But the replacement excused a refusal after any forgery. It now needs a counter past the limit in the root
  (`c07f4cb`), and 150,000 inputs pass.
- **`kill-gateway` hung once, waiting to open a volume.** Linux can leave a client connected to a listener that has closed: with plain
  sockets, 4 times in 73,000. An NBD client then waits for a greeting for ever. With keepalive none of 71,000 was left waiting, so both
  checks now use it (`908e9c0`). A live gateway that never greets still fails. The logs fit this cause, but do not prove it.
- **`declare-lost` and three of the simulator's stories** now cut the power where they killed, since a killed node's disk is proved.
  They demand what they did before. `old-survivor` and `sound-survivor` cover what they left.
- **A power loss at 1,500 nodes was reported to give 418 wrong reads.** That run was invalid: on both machines that reported them,
  a second load had made some 7,000 writes to the same volumes, and a load's ledger assumes that it is the only writer. The 20 machines with
  no overlap were clean. The record cannot tell a later load's bytes from lost writes, so it was replaced by a run with one load.
  That was clean on all 24 surviving machines, though on quieter hosts: see [scale.md](../docs/scale.md).

Each of these changes was read by someone who had not written it.

## What it found the first time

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

We then entered the gap of finding 1 on purpose, with a shorter wait, and two runs of four lost writes. We had believed that a gateway
which saw the acknowledgements would never read old data. It did, once the third member was back. We kept the timer all the same, since
the only remedy that we saw needed an operator after every power cut that kills a node. That was the wrong trade.

One failover of three also stalled for 189 ms as a cut healed. [endless-waits.md](endless-waits.md) has its cause and cure.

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
