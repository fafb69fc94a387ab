# monitor-R3: volumes and snapshots can use up their numbers

**How it showed.** By reading. Volumes, snapshots and flattenings share 2^32 numbers, and each restore skips 2^24. Hourly snapshots of 60,000 volumes use them up in eight years.
A snapshot found that out only after it had begun a new layer and paused its guests. So each refused try left a layer that was never merged, and made that volume's reads deeper.

**What is mended.** Every order that needs a number is refused before it changes anything, with the advice to copy the volumes to a new cluster. If the last number goes while a snapshot
waits for its holders, its layer is merged again. All that exists goes on working, and can be backed up and restored.

**Test.** `an_order_that_needs_a_number_when_none_is_left…` in `state/restore.rs` failed before, and is the first reproducer. The fix costs nothing.

**Still open.** The numbers still run out, and a test that is expected to fail shows it. Neither cure has been tried. A number cannot safely be used again, since passes, the nodes' memory
of deletions and older backups all take it to mean one thing for ever. A wider number changes every chunk's key, and so the store's index, its checksums and placement.

**Attacked.** By reading only: the checks of numbers, and the snapshot that loses the last one. Nothing was found.
