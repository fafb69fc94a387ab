# An attempt to break the fixes to reloads, owed writes and holders

The commits are 423df52b, df72701d, bfacd8d3, 91f1a5a4 and ba77224b, tried at b5036616. No data was lost and no read was wrong. The fixes caused all three bugs below.
Each script belongs beside the unchanged rig of `known_issues/record`. The NVMe hosts and vhost guests are that rig's client, and not Linux or QEMU.

## mends2-1: a reset of an NVMe source makes every write of its migrated guest fail

- **Class and promise.** I/O errors in a rightful guest, against P83, P114 and N16.
- **What it takes.** While a migration's target is attached, the source resets its controller with a write that has waited for two seconds.
- **How it showed.** In 4 of 4 runs, all three of the target's writes were refused, with "the source of this migration was still running". Detaching the source did not help. The control and release 0.3 passed.
- **Cause.** Since df72701d a write's rehearsal submits `Command::Status` through the controller's claim. That sets `mapped_at`, so `is_copying_since` takes the source for a mirror, and the target is refused for good.
- **A fix to try.** A rehearsal's status should not count as a mapping.
- **Script.** `a-reset-of-an-nvme-source-spoils-its-migration.py`.

## mends2-2: an NVMe target that has timed out once is held beside an idle source

- **Class and promise.** A hang that outlasts its fault, against N16.
- **What it takes.** A target's first write of data waits, here for a frozen gateway of the source, and its host resets the controller.
- **How it showed.** In 2 of 2 runs the host had no controller 30 s after the fault had ended, so it could not read either. The control and release 0.3 passed.
- **Cause.** The `Command::Knock` of df72701d has no data, so its request has no marks. The source then never reports `is_new_data`, and never yields while it stays connected.
- **A fix to try.** The rehearsal should keep the write's marks, and the knock should carry them.
- **Script.** An idle source no longer yields to any write, so it has become `a_target_that_has_timed_out_behind_a_frozen_source_needs_no_operator_once_that_has_closed`, whose source closes.

## mends2-3: a reload back to release 0.3 disconnects an incremental backup

- **Class and promise.** A broken connection, against P76 and rule 6 of `upgrades.md`.
- **What it takes.** An NBD client has a `ballast:changed:` context while its gateway is reloaded from this program to 0.3.
- **How it showed.** In 2 of 2 runs the gateway logged "a guest was lost in the reload: files are missing". The control, from 0.3 to 0.3, kept the client.
- **Cause.** Since bfacd8d3 the changes go in a third file, and 0.3 accepts exactly two.
- **A fix to try.** They should stay in the JSON unless the next program's `Abilities` say that it reads that file.
- **Script.** `a-reload-back-to-0.3-drops-a-backup.py`, which needs release 0.3 in `BALLAST_0_3`.

## What held

- **Owed writes.** There were 230 rounds of kills and stops of a gateway, with cut links, paused and killed nodes, snapshots, double crashes and reloads. The volumes were private, cloned and shared. All 28 stops that followed a request to reload were obeyed.
- **Mixed releases.** Of 70 reloads, 18 went from 0.3 to this program and 17 went back, under old and then new monitors and nodes. The last few followed `upgrade finish`. None broke a connection over NBD, NVMe or vhost. Those two runs had 597,425 answers, and none was wrong or an error.
- **Holders, in format 9.** There were 178 migrations, 108 that were given up, 96 rounds of `share` and `unshare`, and 37 returns of an owner to a volume that a reader had opened. Meanwhile gateways had 38 reloads, 7 kills and 7 cuts from the monitors. Every owner wrote again, and none of 38,246 answers was wrong.

## The tests that these commits changed

- `explain::a_history_outlives…` gains a comparison of all fields after the restart and the leader's death. After the move it no longer compares `cause`, `cause_percent` and `culprit`, so it would miss a move that lost only those. It is slightly less strict there.
- The changes to `guests/reload.rs`, `raw.rs`, `rings.rs`, vhost's `migration.rs`, the sweep test in `marker.rs`, and the quorum's `attachments.rs` and `harness.rs` weaken no assertion. Both sabotage patches make the same mutation as before.

## Leads that were not tried

- Two vhost disks of one guest on one shared volume use the same places in one ledger, so a crash may still repeat a write.
- A host that reconnects after a stall knocks though it may never repeat its write, and a knock can take a volume or get a target refused.
- A guest of a snapshot has now accepted `VIRTIO_BLK_F_RO`, so QEMU may refuse to migrate it to a gateway of 0.3.
- Owed writes were not tried across a full cluster, a split of groups or a restore of the monitors. Migrations were not tried in format 8, and nor were libvirt's domains.
