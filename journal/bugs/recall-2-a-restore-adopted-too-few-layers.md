# recall-2: a restore adopted too few layers

**How it showed.** A volume had gained more than 2^20 layers since a backup, as one snapshot a second does in twelve days, or one a minute in two years. After a restore from that backup it did not read the later layers,
so it would have served old data with no warning, and a rollback among them was undone. It was found by reading, as a sibling of [ledger-1](ledger-1-a-restore-skipped-too-few-numbers.md).

**Cause.** A restore had each volume adopt 2^20 layers beyond the backup's last, which was taken to be more than it could have gained.

**Fix.** An inventory lists the highest layer of each volume that has a chunk on its disk. If that, or the layer that a rollback began, is beyond what the restore has adopted, the volume adopts all up to it and 2^20 more.
Any other restore gives the same state as before.

**Test.** `a_volume_reads_its_latest_layer_however_many_it_has_gained_since_the_backup`, in `state/restore.rs`, fails without the fix. A tester later took a million real snapshots: the fix held, but for [recent-3](recent-3-a-layer-that-was-only-in-a-tail.md).

**Cost.** An inventory has one more field, of a few bytes for each volume, and takes a pass over the index in memory. Disks, messages, the state and backups are unchanged.
