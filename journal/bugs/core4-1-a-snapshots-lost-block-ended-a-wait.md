# core4-1: a snapshot's lost block ended the wait for a good copy of its overwrite

**Found by** reading, as a lead of [an independent check of the core](../checks/core3.md). The next check showed it on real processes, and in release 0.3.

**How it showed.** A block was lost in a snapshot, and the volume had overwritten it. While one node was down, the new block rotted on the other two. Its read got EIO at once, though it should have waited for that node's good copy. No data was destroyed.
That showed on real processes in 2 runs of 2, and the read waited in the one run with a sound snapshot, and in one after the fix.

**Cause.** A node told the gateway that a block was lost if it had been given up in any layer of the chunk.

**Fix.** It must have been given up in every layer in which it is damaged, which was the rule for partial writes and flattenings already.

**Test.** The simulator's `a_block_that_is_lost_in_a_snapshot_ends_no_wait_for_the_good_copy_of_its_overwrite` failed without the fix.

**Cost.** While the overwrite is sought, a read of the snapshot's lost block waits too, and gets its EIO afterwards.
