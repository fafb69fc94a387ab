# monitor-R3: volumes and snapshots could use up their numbers

**How it showed.** By reading. Volumes, snapshots and flattenings shared 2^32 numbers, and each restore skips 2^24. Hourly snapshots of 60,000 volumes used them up in eight years.
A snapshot found that out only after it had begun a new layer and paused its guests. So each refused try left a layer that was never merged, and made that volume's reads deeper.

**What is mended.** Every order that needs a number is refused before it changes anything, with the advice to copy the volumes to a new cluster. If the last number goes while a snapshot
waits for its holders, its layer is merged again. All that exists goes on working, and can be backed up and restored.

**Test.** `an_order_that_needs_a_number_when_none_is_left…` in `state/restore.rs` failed before, and is the first reproducer. The fix costs nothing.

**Then the numbers were widened.** One cannot safely be used again, since passes, the nodes' memory of deletions and older backups all take it to mean one thing for ever. So a `VolumeId` now has 64 bits,
and numbers go up to 2^48, which is what fits an NVMe namespace's UUID. Hourly snapshots of 60,000 volumes would take half a million years to use those, and restores sixteen million.
Messages, journals and the index already packed a number into as few bytes as it needs, and a number below 2^32 is placed where it was.

`a_cluster_of_two_volumes_can_make_a_third_whatever_its_past` was the expected failure, and now spends the numbers of a million restores. The index's test uses wide numbers.
Some hundreds of the simulator's seeds, and 38 tests of guests on real processes, were also run once with the numbering begun near 2^47.

**Cost.** A chunk's key takes 16 bytes of memory instead of 12, outside the packed index. Passes are computed from eight bytes of the number, which is part of format 7.

**Attacked,** before the widening, by reading only: the checks of numbers, and the snapshot that loses the last one. Nothing was found.

**Attacked again.** The code was searched for casts of a volume's number, and none loses bits where that matters. A real cluster was taken to numbers just above 2^47, one of which had the low 32 bits of an existing volume's.
Volumes were written, snapshotted, cloned, flattened, deleted, exported and imported there, and the monitors were restored. Every byte was right, and a scrub found nothing.
The 2^24 numbers that a restore skips proved too few, which is [ledger-1](ledger-1-a-restore-skipped-too-few-numbers.md).
