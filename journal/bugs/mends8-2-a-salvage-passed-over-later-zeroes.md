# mends8-2: a salvage took groups in which another node had later zeroes

Found by an independent attempt to break the fix of [mends5-3](mends5-3-an-older-image-was-listed-first.md), which had missed it.

**How it showed.** Another live node had writes of zeroes that had freed a chunk. The old bytes came back.

**Cause.** A holder's last write was found from its chunks, so both reported the same.

**Fix.** Each also says how many chunks it has. Two copies with the same last write have the same chunks only if they have as many.

**Test.** `a_salvage_leaves_a_group_in_which_another_node_has_later_zeroes`, which cannot be built without the fix.
