# The core: a record of requests, cold starts, restores and full disks

This was an independent check of 37bc1576, on the unchanged release program. It found four bugs, and none is a loss or a wrong byte. Paths of code are under `crates/`, and scripts under
`crates/ballast/tests/known_issues`. Each cause was found by reading, and no later fix was run here. The verdicts are in [core4-verdicts.md](core4-verdicts.md).

## core4-1: a snapshot's lost block makes reads of its overwrite fail

- **Class:** EIO where a read must wait. It breaks P20 and P56.
- **Seen:** A block was lost in a snapshot, and the guest wrote it again. The new bytes then rotted on two nodes while the third was down. A read gave EIO in 3 runs of 3, and in one of release 0.3.
- **Control:** If the snapshot has lost nothing, the read waits.
- **Cause:** `Damage::is_any_lost` took a block that was given up in any layer of the chunk. That was a lead of [core3](core3.md).
- **Script:** `rescue/a-snapshots-lost-block-fails-reads-of-its-overwrite.py`.

## core4-2: nodes that return at new addresses never serve

- **Class:** the whole cluster hangs. It breaks P118, P42 and P17.
- **Seen:** Most nodes came back from a power cut, or from an orderly shutdown of the cluster, at other addresses. They never opened their disks, and there were 79 leaders in 63 s. It first showed when two copies of nodes gave way to their originals. All three aimed runs failed, and so did one of release 0.3.
- **Control:** One node of three that moves serves after 5 s, under one leader.
- **Cause:** A node asks every monitor whether it may open its disk. Followers counted it as one that cannot reach the leader, which handed over after a second. A moved node is let in only after 5 s of silence under one leader.
- **Script:** `rescue/moved-nodes-never-open-their-disks.py`.

## core4-3: a failed write ends a monitor

- **Class:** a daemon ends by itself. It breaks P46.
- **Seen:** A monitor's disk gave EIO for a second, and the monitor exited with "cannot write the monitor's state", in 2 runs of 2. The control passed. Release 0.3 was not tried.
- **Cause:** `MonitorDaemon::turn` returns the error (`daemon/src/monitor/mod.rs`). A node would wait, and open its disk again.
- **Script:** `mons/one-failed-write-ends-a-monitor.py`.

## core4-4: changes of leader put a rebuild off for ever

- **Class:** repair that never begins. It breaks P47 and P48.
- **Seen:** A node was dead, `rebuild-after` was 20 s, and the leader was restarted every 12 s. After 84 s, 96 groups were still on two copies, and `status` did not say why. It failed in 2 runs of 2, and in one of release 0.3.
- **Control:** With a follower restarted instead, the copies were rebuilt within 24 s.
- **Cause:** Each leader begins every wait afresh (`monitor/src/planner/rebuild.rs`).
- **Script:** `rescue/elections-put-a-rebuild-off-for-ever.py`.

## What held

- **The record:** 95 runs, of which 26 were storms with 927 faults, gave 4,083,662 recorded answers and 3,612 images of snapshots. None was wrong. The checker was that of release 0.3's record, and rejected its planted errors.
  The triggers of that record's finds were included.
- **New faults:** 113 spells of crashes in the middle of recovery, 33 of disks that grew, and 10 disks that forgot some of their latest writes. Monitors' disks lost power, hung, filled and rotted.
- **Space:** at the end of most storms, every snapshot was deleted and every volume trimmed. No space stayed taken.
- **Cold starts:** 38 that avoided core4-2, in any order and with moved, swapped, grown, blank, old, damaged or full nodes, ended clean with no operator, but for readmitting a node whose file system had filled.
- **Restores:** 22, among random clones, rollbacks, flattenings, increments and deletions, listed what they should, and all of it read rightly.
- **Limits:** clones 16 deep, 3,687 rollbacks of one volume, a volume of 1 PiB, and 600 merges at once.
- **Long outages:** seven of 135 s, of six kinds, broke no connection. The first six were served again within 2 s.

Two other runs reported a problem that is not a find. In one, two monitors panicked in redb because the test's FUSE file ignored a change of its length. It no longer does.
In the other, `ok-to-stop` refused a rack just after `maintenance begin` had returned. The count of groups fits one lagging node elsewhere, and the play now asks again.

## Leads

- While a compiler and a second cluster shared their three cores, two clusters did not finish a scrub of under 200 MiB in two minutes of load. Without those it took a few seconds. Its progress was not recorded.
- By reading, a sidelined node's probation also begins afresh with each leader (`monitor/src/health/judgement.rs`).
- By reading, a node that is down at a group's weekly turn, or restarts during that scrub, skips the week (P58). The page on repair admits the first.
- By reading, a rebooted node does not feed a blank one while a third waits with damaged records, and that one is not let in while the blank one is behind. `declare-lost` should end that wait.
- Packets were not delayed or reordered, since the kernel had no netem. No disk was a block device.
