# operator-11, operator-21 and monitor-R4: restores that were refused, or left the monitors unfit

**How it showed.** After the signing key had been replaced, restored monitors never formed a quorum (operator-11). A monitor that was added after
the backup came back under a made-up name, and could never renew its credential (operator-21). More than 4,096 deletions of snapshots, which is
less than one night's in a large cluster, made the last backup unusable (monitor-R4).

**Cause.** A renewed credential lies beside the state and is lost with it, which leaves the one from the old key. A file gives only a monitor's number
and address. And each deleted snapshot took one of the 4,096 places that the nodes keep for a restore.

**Fix.**

- A monitor with no renewal signs its given credential again if that has ended, or is another authority's. The serial number stays, so a revocation holds.
- A monitor that the state knows by another name than its certificate's has that put right.
- Each node keeps the map's own set of all that has ever been deleted (`store/src/deletions.rs`), and a restore deletes each snapshot that any node has there.

Deleted snapshots were first kept as the latest 4,096 runs of numbers, and then as 4,096 runs of pages of a bitmap. Both forgot, and deletions that were scattered among over half a million
snapshots that stayed outran the second. But the map already had the exact set, whose size follows the snapshots that stay and not the number of deletions. So the bitmap is deleted, and a backup's age no longer matters.

A checkpoint has 8 MiB for the set on a disk of 32 GiB or more, which holds any deletions among 1.8 million snapshots that stay. The smallest disks have 120 KiB, or up to 60,000 runs.
A checkpoint that lacks room keeps [the latest](monitor-R4-a-small-disk-refused-a-restore.md).

**Tests.** One in `daemon/src/monitor/credential.rs`, one in `tests/quorum/restores.rs`, and two in `state/restore.rs`. Each failed with its part of the fix taken out.
The expected failure for monitor-R4 went with the bitmap. Its case, and half of 1.8 million, are now in the store's `and_deletions_however_they_are_scattered`.

**Reproducers.** `restore-after-new-authority.sh`: the restored cluster serves. `restore-misnames-monitor.sh`: every daemon renews.

**Cost.** Two to five bytes for each run in each checkpoint, a second copy of the set in each node's memory, and a longer inventory. The map is smaller.

**Attacked (monitor-R4).** On the smallest disk, a set of wide numbers was made to outgrow its room and then to fit again, with a power cut after every write (`no_power_cut_leaves_a_disk_that_lacks_some…`).
The store always opened, and either had every deletion or said that it had not. On real processes, a snapshot that was deleted after the backup stayed deleted, and the others read as before.
What a checkpoint writes of the set follows the snapshots that stay, and is capped, so it does not grow with age. That it fits beside full tails and request ids was only worked out.
An old backup did fail for another reason, which is [ledger-1](ledger-1-a-restore-skipped-too-few-numbers.md).

One disk that was too small still had the restore refused, which has [its own page](monitor-R4-a-small-disk-refused-a-restore.md).
