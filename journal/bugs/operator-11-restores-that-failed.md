# operator-11, operator-21 and monitor-R4: restores that were refused, or left the monitors unfit

**How it showed.** After the signing key had been replaced, restored monitors never formed a quorum (operator-11). A monitor that was added after
the backup came back under a made-up name, and could never renew its credential (operator-21). More than 4,096 deletions of snapshots, which is
less than one night's in a large cluster, made the last backup unusable (monitor-R4).

**Cause.** A renewed credential lies beside the state and is lost with it, which leaves the one from the old key. A file gives only a monitor's number
and address. And each deleted snapshot took one of the 4,096 places that the nodes keep for a restore.

**Fix.**

- A monitor with no renewal signs its given credential again if that has ended, or is another authority's. The serial number stays, so a revocation holds.
- A monitor that the state knows by another name than its certificate's has that put right.
- Deleted snapshots are kept apart, as a bitmap in up to 4,096 runs of pages (`map/src/deleted_snapshots.rs`). A page has 128 numbers, and pages that are full join up.

They were first kept as runs of numbers, which one night's rotation outran if it went in random order or spared some volumes. The bitmap takes eight nights of 60,000 in any order.
`a_backup_outlasts_a_night_in_which_only_every_other…` was refused before.

**Still open (monitor-R4).** Deletions that are scattered among over half a million snapshots that stay still outrun the nodes' memory. The restore then refuses, and offers `--forget-snapshots`,
which keeps every volume right and deletes the snapshots. A test shows it, and is expected to fail. A denser encoding would only move the limit: these deletions have 120 KB of one
record of the smallest journal, and naming any half of 1.8 million snapshots takes 225 KB. A cure would have each node keep only a share, which has not been tried.

**Tests.** One in `daemon/src/monitor/credential.rs`, one in `tests/quorum/restores.rs`, and two in `state/restore.rs`. Each failed with its part of the fix taken out.

**Reproducers.** `restore-after-new-authority.sh`: the restored cluster serves. `restore-misnames-monitor.sh`: every daemon renews.

**Cost.** Up to about 120 KB more in the map and in each checkpoint, and usually less than before.
