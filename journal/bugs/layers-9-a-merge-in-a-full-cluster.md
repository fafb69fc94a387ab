# layers-9: in a full cluster, deleting overwritten snapshots could free nothing

**How it showed.** With two snapshots deleted, oldest first, a volume of 32 MiB still took 48 MiB after 40 s, and new writes still got ENOSPC.

**Cause.** A merge tried only the lowest two layers of a run. That move needed room, and the pair above, which would have made room, was never tried.

**Fix.** A pass remembers what it has had to leave by layer as well as by segment, and goes on to the next pair.

**Test.** `a_pair_that_is_stuck_does_not_hold_up_the_pair_above`, in `node/src/group/primary/reclaim.rs`, fails if only the lowest pair is tried.
The reproducer now has the volume at 32 MiB, and a new write works. The test of layers-5 needs a merge that is stuck, and its rotten block used to be overwritten
in the layer above, which now frees it. It writes another block there instead, and asserts what it did.

**Cost.** While a lower pair is stuck, a block may be moved twice.

**Attacked.** The merge of an upper pair was read against writes, masks and an abandoned move below it, and the seeds with snapshots were run. Nothing was found.
The changed test of layers-5 is as strict: it still asserts that one plan is stuck until the third member returns.
