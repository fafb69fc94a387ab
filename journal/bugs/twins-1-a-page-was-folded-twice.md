# twins-1: a checkpoint could overwrite the checksums that still stood

**How it showed.** In a test of the store, one twin of a checksum page goes bad, a read notices, and the power is cut during the next checkpoint. Blocks that had been written long before then read as damaged, though no fault had touched them or their other twin.
It could cost that copy 512 blocks for each page. No read gave wrong bytes. It came with the twins of [node2-5](node2-5-a-block-without-its-checksum.md), and was in no release.

**Cause.** A checkpoint writes a page on the side that the root does not name, so it must never write one twice. That held only because a fold takes away the loose checksums that make a page ripe. A bad twin makes each of the page's extents ripe
with none to take away. If the page had been written before the next of those extents came up, it was folded again, on to the side that the root still vouched for, and in both twins.

**Fix.** A checkpoint remembers every page that it has begun, and begins none again.

**Tests.** `damage::a_checkpoint_that_mends_twins_leaves_the_standing_side_alone` plays that story. `power_cuts::while_one_twin_of_every_page_keeps_going_bad` runs random changes, and cuts the power after each operation.
Both fail without the fix. With it the second passes 200 seeds.

**Cost.** None.
