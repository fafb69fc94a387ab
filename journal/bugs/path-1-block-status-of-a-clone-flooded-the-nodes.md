# path-1: block status of a clone with scattered writes flooded the nodes

**Found by** the independent check of the data path at 62589170.

**How it showed.** Sixteen `nbdinfo --map` of such clones had not ended after a minute, and another volume's writes waited for seconds.

**Cause.** The gateway asked the parent separately about each run of blocks that the clone lacked, up to 512 for a chunk. Those requests took no credit and no room in the window.

**Fix.** A block status asks each level once for the whole span, and merges the checksums. The same piece goes from level to level, so it keeps its credit and room. A read still asks for each run, since it would otherwise fetch bytes that it does not need, and a lost block among those would fail it.

**Test.** `the_status_of_a_clone_with_scattered_writes_asks_its_parent_once`.
