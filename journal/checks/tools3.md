# The operator's tools, at b527a7a2

No confirmed data was lost, and no read gave wrong bytes. There are three finds: two false reports and a needless refusal.
All ran on real processes of a debug build, on two cores, with disks in memory. Daemons were started directly, without systemd.

## tools3-1: a dead node keeps an emptied cluster "full"

- **Class and promise.** It is a false report. `watching.md` says that `df` gives how much can be written before the first ENOSPC (P129).
- **What it takes.** A node of a full cluster dies, and the operator then deletes volumes, as `health` advises.
- **What was seen.** All 831 MiB were deleted. Fifteen seconds after the live disks were empty, `df` said that nothing could be written. `health` said "Failing", that the cluster was full, and that writes got ENOSPC.
  A tenant wrote 64 MiB of new space meanwhile. That showed in 2 of 2 runs on three nodes. `df` also said "100% full" in one run on five nodes with two dead.
  By `watching.md`, Cinder and the alerts use the same figure. They were not tried.
- **Control.** With the node up, `df` calls 831 MiB free.
- **Release 0.3** has it too (1 of 1).
- **Cause, by reading.** `monitor/src/planner/status.rs:145` gives a dead node's last `used_segments`, and `admin/space.rs:93` takes that disk for the first to fill. Writes go by the groups' present sizes, in `planner/quotas.rs`.
- **A fix to try.** For a node that is absent, count what its groups hold now, as `Quotas::room_on` does.
- **Script.** `a-dead-node-keeps-an-emptied-cluster-full.py`

## tools3-2: a dry run passes a join that is refused

- **Class and promise.** It is a false answer, and minor. The help says that `--dry-run` says "what would join".
- **What it takes.** The token has been withdrawn, or has expired.
- **What was seen.** The dry run said "new would join" and succeeded. The join then failed with "the token is unknown, used up or expired". That showed in 2 of 2 runs with a withdrawn token, and in one with an expired one.
- **Control.** With a good token both succeed.
- **Release 0.3** has it too (1 of 1).
- **Cause.** For a new disk, `JoinArgs::enrol` in `ballast/src/deploy/join.rs` returns before it has asked any monitor.
- **A fix to try.** Have a dry run check the token, as `ask_if_removed` does for a disk that has joined.
- **Script.** `a-dry-run-passes-a-join-that-is-refused.py`

## tools3-3: after a restore, a rollback bars every gateway from a new volume

- **Class and promise.** It is a refusal on the safe side, with missing advice. The runbook says only that a new volume's first write bars "the other gateways".
- **What it takes.** A restore has lost names that the nodes do not list. A volume that is made afterwards is then rolled back.
- **What was seen.** The cluster's only gateway refused a volume that nobody had ever opened, in 2 of 2 runs in which a `create --count 65` had been lost.
  The runbook gives the remedy, `volume forget-guests '*'`, but the restore's answer and `status` do not.
  Both random histories that restored a backup from before `upgrade finish` ended at such a refusal, and in one an imported increment was followed by it too. Those two were not traced.
- **Control.** With 64 lost volumes the new one opens.
- **Release 0.3** was not tried.
- **Cause, by reading.** `recall_lost_names` in `monitor/src/state/bars/restored.rs` sets `are_some_unknown`, so each new name is doubted. A rollback or an import has no gateway to spare.
- **A fix to try.** Keep the bar. Have the restore's answer and `status` name `forget-guests '*'` while that flag is set, and correct the runbook. The script accepts that.
- **Script.** `a-restore-bars-a-new-volume.py`

## The runbook's procedures

| procedure | result |
| --- | --- |
| Slow disk | `explain`, `sideline`, `readmit` and the replacement of a disk worked under checked load. No disk was made slow. |
| Long packets are dropped | It was not followed. |
| Dead node | A return on the same disk, a return on a blank one, and a drain and removal all worked. |
| Dead host or rack | It worked for hosts of one node. No rack was lost. |
| Dead gateway | It worked. The takeover took 5.0 s, and `revoke` and `reinstate` did as it says. |
| Stale VM | The gateway was barred, and `forget-guests` lifted that. No client kept asking, so the finding in `status` was not seen. |
| Reinstalled machine | It worked for a node and a gateway. |
| Stalled groups | "No copy on any live node" and the salvage of old copies worked. "The only good copy" was not followed. |
| Power cut | It worked with a monitor, a node and a gateway missing. `trust-disks` was not tried. |
| Lost blocks | `health` named the block, `scrub --wait` failed, and an overwrite cleared it. `accept-old` rightly refused. Its success was not tried. |
| Full cluster | ENOSPC, `health` and overwrites were as it says. A deletion beside a dead node showed tools3-1. |
| Lost quorum | Over 80 restores worked, apart from tools3-3. One followed the replacement of every monitor, a disk and the signing key. |
| Credentials | `issue`, `renew`, `renew-daemons` and `recover-admin` worked. No credential was left to expire. |

## What held

- Random histories of writes, snapshots, clones, flattenings, rollbacks, resizes, renames, streams, joins and removals were checked against a model after each restore. Two began on 0.2 and 0.3, and two had dead nodes, blank disks and killed imports.
- 1,125 diffs missed no change, and 297 incremental streams were alike byte for byte, among 59 kills, pauses, blank disks, joins, removals and deletions of snapshots.
- Beside those, 912 orders each succeeded and were recorded once, while the leader was killed 17 times and paused 9 times.

## Leads

- If a removed node's inventory is given to a restore, that node is a member again, with a revoked credential. `status` advises restarting it, which cannot work. Its line for groups read "128: 32 clean", with no word of the other 96. That was one run.
- `join --dry-run` took a file for blank that had data only at 100 MiB. The code looks at a disk's two ends, while `deploy.md` says that a disk which holds anything is refused.
- On five disks of 256 MiB, `df` called 256 MiB free and 232 MiB could be written. That is 9% less, where `watching.md` says a few percent.
- A credential of a replaced signing key is told "no quorum", above the lines that give the true reason.
- After a restore, `credential list` gives no date for a certificate that was learnt from an inventory.
- One random history ended with a volume that was refused. Its last step seems to have been a killed import, which closes a volume on purpose. A run that always finished that step had no refusal.
