# node-4: an acknowledged write was discarded because a learner lacked it

**How it showed.** A group of two acknowledged a large write. Both restarted, one on a blank disk, and one bit of the write had rotted on the other. All 64 blocks read as their old contents.

**Cause.** Peering takes a rotten entry that no other copy has for one that was never acknowledged. It counted learners among those copies, though no commit waits for them.

**Fix.** The rotten tail is cut only on the word of every member, or of one that is a witness. Otherwise the entry stays, and its blocks are mended from whoever has them.

**Test.** `rot::a_learner_that_lacks_a_write_does_not_show_that_it_was_never_acknowledged`, which is the story that first showed it. It lost the write before, and now reads the 63 sound blocks.

**Cost.** In that same state, a write that really was never acknowledged leaves one block that gives EIO, where the old contents would have been right too.
