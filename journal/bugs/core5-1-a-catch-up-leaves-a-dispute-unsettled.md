# core5-1: a member that has to catch up never settles a dispute

**This bug is open.** [An independent check of the core](../checks/core5.md) found it. Release 0.3 has it too. It breaks N69.

**How it shows.** Two members disagreed on a block, and a scrub found that while the third was down. The third missed a write elsewhere in the chunk, and could not resume the log.
The read waited, and gave EIO about 3 s after the third's return, in 9 runs of 9. Two disks still had the acknowledged bytes, but later scrubs mended nothing, and `accept-old` refused.
If the third missed no write to the chunk, or could resume the log, the read was right and the bad copy was mended.

We know of no ordinary fault that makes two copies disagree while both pass their checksums. The script edits a stopped node's journal for that.

**Cause,** by reading. Members show a disputed checksum only for another member's vote (`node/src/group/repair/source.rs`). So the catch-up is told that the block is damaged on both, and veils its own copy, which nothing shows to be current.
Once the node is a member it has no vote on that block, and the block is given up.

**Why it stays.** A catch-up could keep its block if that equals one of the disputed two. But the likeliest way for two sound copies to differ is that one disk has lost a write, and a node that missed the same write has those very bytes.
It cannot resume the log, so it cannot know which writes it has missed. Its vote would turn an error into a wrong answer, so that was not built.

**Test.** `rescue/a-catch-up-leaves-a-dispute-unsettled.py` reports it.
