# mends5-1b: a salvage of the current disk lost its last write

Found by running the script of [mends5-1](mends5-1-flaws-in-the-ranking.md) again. It came with 0d10bcc5, by reading, which let a stale copy's tail win in peering.

**How it showed.** Two old disks had led for a moment, and the node with every write was salvaged. The last of 16 confirmed writes was lost, in 4 runs of 4.

**Cause.** That write was still in the node's tail. The old copies' tails had only the entry that begins an interval, but that interval was later, so they won.

**Fix.** Such entries at the end of a stale copy's tail no longer count.

**Test.** `status-lists-the-current-disk-last.py`, which then passed 3 runs of 3.
