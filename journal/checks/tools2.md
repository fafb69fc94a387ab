# The operator's tools, a second time

This was an independent check of 26b0c632, on the unchanged programs. The scripts are in `rescue/`, but for one in `attach/`, and use their folders' rigs unchanged. Besides the runs that are counted below, each ran once more from its folder, and failed while its control passed. Paths of code are under `crates/`. Every find needs a restore of the monitors.

## tools2-1: a restore serves a copy that its own backup knows to be stale

- **Class:** wrong answer, and lost data with no warning. **It takes** a node that was dropped, blank or old disks in the other two members, a restore with no option, and a reboot of the gateway's machine.
- **Promises:** P43, P103, the changelog ("A copy that is known to be stale never goes on without a salvage, even after a restore") and the runbook ("A group of which only old or unfinished copies are left waits for `node salvage`").
- **What showed:** The backup was taken while `status` asked for a salvage. After its restore, 8 of 8 reads gave overwritten data, and the cluster was "healthy". That was so in 4 runs of 4, one of them with old images. While the gateway still had its proofs, the reads waited. Release 0.3 has it too.
- **Cause:** `find_groups` (`monitor/src/state/restore.rs`) takes the furthest complete copy, and overwrites the backup's doubts. The dropped node's disk is honest, so `has_gone_back` does not catch it. The fixes of rescue-5 and rescue-20 both miss it.
- **A fix to try:** Count a copy as a remnant if its node was no sound member of the group in the backup, and its last interval is older than the one in which it left.
- **Script:** `a-restore-goes-on-from-a-dropped-copy.py`, and with the argument `old`.

## tools2-2: a restore lets a replaced VM overwrite its successor

- **Class:** lost data. **It takes** a restore, and a VM that is replaced on the same gateway's Unix socket, before or after it.
- **Promises:** the changelog ("A replaced process or NVMe host is refused on its successor's own gateway"), the runbook's "Stale VM", and N18.
- **What showed:** The old process was refused until the restore. Afterwards it was let in, and its write replaced its successor's, in 3 runs of 3. The same happened when it was lost in the restore's own stop and replaced afterwards (1 run). Release 0.3 lets it in even without a restore. One line of `journal/replaced-clients.md` admits the first case, and no page of the manual does.
- **Cause:** `replace_losers` (`monitor/src/state/replaced.rs`) notes no rewrite. After a restore the writer's own gateway is cleared with an unknown loss, which has no identity and so is never refused. By reading, `Replaced::readers` is forgotten likewise.
- **A fix to try:** List a replacement for the nodes, if only as `Rewrite::Barred`. For the second case, once a doubted name has been written, refuse any other client there whose process is older than the restore, until `forget-guests`.
- **Script:** `a-restore-lets-a-replaced-process-in.py`, and with the argument `later`.

## tools2-3: after a restore, a snapshot's reader reconnects to another snapshot

- **Class:** wrong answer. **It takes** a restore, a client that was reading a snapshot, and that name's being taken again, which the runbook advises ("Repeat those that matter").
- **Promises:** P67 and N18.
- **What showed:** The reader got one snapshot's bytes before it reconnected and another's after, with no error, in 3 runs of 3. It also did when the backup had the snapshot, and it was rotated after the restore (1 run). Without a restore it is refused. Release 0.3 has it too.
- **Cause:** `doubt_all_names` and `LostNames` (`monitor/src/state/bars/restored.rs`) cover only the names of volumes, and `publish` lists no name.
- **A fix to try:** Doubt the names of the backup's snapshots too. List each new snapshot's name, or doubt every new snapshot of a volume that is still doubted.
- **Script:** `a-restore-gives-a-reader-another-snapshot.py`, and with the argument `known`.

## tools2-4: a restore revives a deleted snapshot under its successor's name

- **Class:** wrong answer. **It takes** a snapshot that is rotated while no node is up, and a restore. It is leads-14 for the one deletion that its fix left out.
- **Promise:** N75.
- **What showed:** `snapshot delete db@last` and `snapshot create db@last` were both confirmed. After the restore the name meant the deleted snapshot, and a rollback to it lost 256 of 256 blocks, in 3 runs of 3. Release 0.3 has it too.
- **Cause:** `needs_receipt` (`monitor/src/leader/receipts.rs`) is false for `SnapshotOrder::Delete`. It would also wait for the wrong epoch, since that deletion is no rewrite.
- **A fix to try:** Have it wait until a node has the map in which the snapshot was deleted.
- **Script:** `a-restore-revives-a-deleted-snapshot.py`

## tools2-5: a backup made with `--outdated` is restored though it has been overtaken

- **Class:** wrong answer. **The fix of rescue-1 caused it:** release 0.3 refuses. **It takes** monitors that have gone back, a restore of the nightly backup, and then one of the later state that `backup --outdated` saved. The runbook offers both files.
- **Promises:** P67, P103 and N76.
- **What showed:** The second restore was accepted with no option, and all 2,048 blocks of a snapshot read as later writes, in 3 runs of 3. An ordinary backup of the same state is refused.
- **Cause:** For an outdated state, `Missed::by` (`monitor/src/state/replay.rs`) lowers `since` to the last rewrite that both sides have. `check_reach` then asks `go_back_before(since)`, which overlooks a restore from any backup between that rewrite and the state's own epoch.
- **A fix to try:** Ask `go_back_before` about the backup's own epoch, and use the lower one only for `reaches`. Then `Rewrite::Restored` must not record the lower one, or a second restore of the same file is refused.
- **Script:** `an-outdated-backup-is-never-overtaken.py`

## tools2-6: after a restore, reads wait for a gateway that was retired in good order

- **Class:** hang, and a false report. **It is new:** release 0.3 answers. **It takes** a restore, and a gateway that had the volume open during the backup and is gone since.
- **Promises:** P79 and P42, and the runbook's "Lost quorum", which names no such step.
- **What showed:** The volume had been closed there and written through another gateway, and every daemon stopped in good order. Its read had no answer in 30 s, in 3 runs of 3. `status` said that all the nodes of some group had lost power. It does name `gateway declare-lost`.
- **Cause:** By reading, a restore leaves every member unproved, so `await_writers` (`monitor/src/state/unheard.rs`) awaits the backup's holders. Those are the wrong ones: a gateway that has opened a volume since the backup is not awaited.
- **A fix to try:** Clear `unheard` and `unmarked` at the end of a restore, as it clears the deposits. Or else have the restore's message and the runbook name the step.
- **Script:** `a-restore-waits-for-a-retired-gateway.py`

## tools2-7: a restore ends the attachments of running domains whose hypervisor has rebooted since the backup

- **Class:** lost data. **It takes** a restore, a hypervisor that rebooted at any time after the backup, and a second client.
- **Promises:** P112 and N17, and the changelog ("no other client writes through a domain's attachment").
- **What showed:** A real libvirt domain went on through the restore, but had no attachment afterwards. `qemu-io` then overwrote its block, in 3 runs of 3, where the control gets `EPERM`. The earlier boot was played by covering the gateway's boot id, as `tests/guests/bars.rs` does. Release 0.3 loses the attachment too.
- **Cause:** The restore keeps the backup's `Gateway::machine_boot`. So `note_machine_boot` (`monitor/src/state/attach.rs`) sees a reboot as the gateway returns, and `end_domains_of` ends the attachments that the restore has just made again.
- **A fix to try:** Clear every `machine_boot` in a restore. A domain that really has gone then needs a `volume detach`.
- **Script:** `attach/a-restore-ends-a-running-domains-attachment.py`

## tools2-8: a restore lifts the bars that the step from 0.2 raised

- **Class:** lost data. **It takes** a VM that was replaced under 0.2, and after `upgrade finish` a restore from a backup that is older than the replacement. The manual does say to take a new backup after the step.
- **Promises:** N18, N39 and N40.
- **What showed:** The old VM was refused after `upgrade finish`. After the restore it overwrote its successor's block, in 3 runs of 3. It was not tried on release 0.3.
- **Cause:** `bar_unknown` (`monitor/src/state/convert/bars.rs`) lists nothing for the nodes, and the backup's `takers` know of only one gateway. The restore's doubt lets the first writer in.
- **A fix to try:** In `enter_format_9`, list a `Rewrite::Barred` for each standing bar, and one for each doubted volume's other gateway.
- **Script:** `a-restore-from-0.2-lifts-the-bars-of-the-step.py`, which needs release 0.2 in `OLD_BALLAST`.

## tools2-9: a disk takes records of format 9 while it says 8, and release 0.3 then ruins it

- **Class:** lost data, of the whole cluster. **It is new, and it takes** much: a crash within about a heartbeat and a checkpoint of `upgrade finish`, a new volume in that time, a restore, and going back to 0.3.
- **Promises:** P102, P77 and N75 ("keeps a finished upgrade").
- **What showed:** All three inventories said format 8, and held a `Rewrite::Named`. The restore undid the confirmed finish, and `upgrade status` said "you can go back". The monitors of 0.3 would not start, so the restore was repeated with 0.3. Once its `node inventory` had opened the disks, both releases said "no inventory has any copy of group 0". That was so in 3 runs of 3 with disks of 150 ms, and in one by hand with 60 ms.
- **Cause:** `follow_map` (`node/src/membership.rs`) journals rewrites at once, while a serving node calls `use_format` only at its next heartbeat (`node/src/session.rs`), and does not wait for it. Only a booting node keeps the rule that "an older program must refuse the disk before it holds anything of the new format".
- **A fix to try:** Have a restore enter format 9 if any inventory has a rewrite of that format, which ends this path. To mend the cause, list no such rewrite until the live nodes' disks have the format, and have `upgrade finish` wait for that too.
- **Script:** `release-0.3-ruins-disks-after-an-undone-finish.py`, which needs release 0.3 in `OLD_BALLAST`.

## tools2-10: one node's receipt confirms a rollback, which a restore then half undoes

- **Class:** wrong answer, and then lost data. **It takes** a rollback while only one node is up, and a restore with `--forget-missing` for that node, which the runbook calls safe. The loss takes that node's return and a second restore.
- **Promises:** P68, P79 and N75.
- **What showed:** After the first restore 4,096 of 8,192 blocks were not rolled back, and the rest were. The volume was then overwritten, and the second restore lost all 8,192 of those writes. That was so in 3 runs of 3. Release 0.3 has it too.
- **Cause:** `Layers::is_known` (`monitor/src/leader/layers.rs`) is content with any one node. The mixture probably comes of that node's unfinished entries which free the old layer, since in one run where it returned later the rollback was simply undone. Its disk keeps the rewrite, and `lacked_by` takes it for part of the history that went on.
- **A fix to try:** Ask for receipts from two failure domains, as vouching does. In a restore, drop a rewrite from before a `Restored` if another inventory has that `Restored` without it.
- **Script:** `one-nodes-receipt-confirms-a-rollback.py`

## The procedures

Each was followed once unless a count is given, most of them under checked load.

| procedure | how it went |
| --- | --- |
| Slow disk: explain, drain, remove, join, sideline, readmit | It went as written. A slow path and a starved host were not tried. |
| Long packets are dropped | `status` named the host, and all groups stayed clean. Its going away was not watched. |
| Dead node, and a dead host | They went as written. The drain was rightly refused until a replacement had joined. |
| Dead gateway, and a stale VM | The takeover took 5.0 s, `status` named the VM, and `forget-guests` lifted the bar. |
| Stalled groups: one copy, no live copy, an only good copy, a salvage | They went as written. |
| Power cut, with all three kinds of `declare-lost`, and with `trust-disks` | They went as written, on disks that dropped unsynced sectors. |
| Lost blocks, a drained holder, and `accept-old` | They went as written. The drained holder kept its copy through a restore too. |
| Full cluster, with a restore and two joins | It went as written. A full file system was not tried. |
| Lost quorum, with `--outdated`, a rename, an unfinished increment, a suspended target, `--forget-missing` and `--give-up-lost-groups` | The steps work, but for the finds above. The last option was followed only until `status` asked for a salvage. `--forget-snapshots` and the limits of 2,048 and 4,096 were not tried. |
| Replace a monitor, all three in turn, then down to one and back to three | It went as written, with the revocation left out. |
| Upgrade from 0.3, going back, and `finish --without` | It went as written, and no connection broke in the roll or on the way back. A reload to 0.3 after `finish` was refused, and kept its guests. |
| The step from 0.2, with an early host and absent members | It went as written. |
| Reinstalled machine, and Credentials | They were left out, since they are about credentials. |

## What held

- 28 random runs against a byte model checked 20.5 million blocks and 364,552 requests, and all were right. Every scrub was clean, and no volume or snapshot was missing or revived.
  - 15 began on 0.3, and changed a daemon's release 575 times in both directions, some by a kill. 5 began on 0.2. All 20 finished the upgrade.
  - They had 104 restores, 63 replaced nodes, 64 replaced monitors, 63 crashes of everything, and 185 kills, pauses and blank disks.
  - Beside those ran 2,817 snapshots, 1,186 rollbacks, 578 clones, 3,124 orders to flatten, 1,082 whole and 535 incremental copies, and 1,794 attachments, some for migrations.
  - Two more runs stopped early. One met rescue-3 in release 0.3's own restore, and the other is the first lead below.
- 64 restores after a crash under load had one more fault each: a node that was absent, forgotten, blank, old, rotten or dying, or a gateway that outlived the restore. All 773,360 requests were right.
- A real vhost guest had writes in flight through 16 kills of its gateway, each followed by the other release. It saw no error, and every write read back.
- A libvirt domain that ran through a restore could then migrate twice, and be saved and restored.
- Four upgrades with 16 power cuts that dropped unsynced sectors lost no write.
- Two flattenings and four exports were exact on disks that failed 5% of requests. An export fails while reads wait for a gateway's proofs.

## Leads

- After a restore from a backup of 0.2, a rightful client got `EPERM` once, and was told to run `forget-guests`. The doubt probably goes by the backup's latest gateway.
- If one node fails just after a restore, some groups need a salvage though two current copies remain, because the restore calls a copy stale for lacking an unacknowledged entry. Eight such salvages lost nothing.
- The restore of 0.3 accepts inventories of format 9, and says "Restored". The cluster then did not come up under this release, in 2 runs of 2.
- `status` briefly names a gateway that is up as unheard after a restore, and speaks of lost power.
- By reading, a bar that a restore recalls lacks its domain's name, so another domain's start there may lift it.
- By reading, about 90 restores of one backup can use up a volume's layer numbers, and `adopt_layers_past` then does nothing in silence.
- NVMe hosts and Cinder were not taken through a restore or an upgrade.

The lead about layer numbers became [leaps-1](../bugs/leaps-1-a-restore-ran-out-of-layers.md). The salvages after a restore stay: no inventory tells an entry that was never acknowledged from one that two disks have forgotten,
and a group without a witness would need an operator to give the failed node up in any case.
