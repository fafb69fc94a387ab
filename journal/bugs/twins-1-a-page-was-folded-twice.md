# twins-1: a checkpoint could overwrite the checksums that still stood

**How it showed.** In a test of the store, one twin of a checksum page goes bad, a read notices, and the power is cut during the next checkpoint. Blocks that had been written long before then read as damaged, though no fault had touched them or their other twin.
It could cost that copy 512 blocks for each page. No read gave wrong bytes. It came with the twins of [node2-5](node2-5-a-block-without-its-checksum.md), and was in no release.

**Cause.** A checkpoint writes a page on the side that the root does not name, so it must never write one twice. That held only because a fold takes away the loose checksums that make a page ripe. A bad twin makes each of the page's extents ripe
with none to take away. If the page had been written before the next of those extents came up, it was folded again, on to the side that the root still vouched for, and in both twins.

**Fix.** A checkpoint remembers every page that it has begun, and begins none again.

**Tests.** `damage::a_checkpoint_that_mends_twins_leaves_the_standing_side_alone` plays that story. `power_cuts::while_one_twin_of_every_page_keeps_going_bad` runs random changes, and cuts the power after each operation.
Both failed without the fix. With it the second passes 200 seeds. Only the first still guards it: the reads that [fold-1](fold-1-an-empty-segment-was-not-freed.md) adds have shifted the random runs, and 60 seeds of them no longer meet this bug.

**Cost.** None.

**Attacked.** `power_cuts::while_twins_take_turns_to_be_stale_or_misplaced_and_the_disk_grows` runs random changes on disks so small that extents keep changing owners, and cuts the power after each operation. One twin of each page keeps getting
its own earlier bytes, another page's, noise or a read error. Between rounds the disk may grow, every block is verified, and the bad twins are chosen anew, so a twin that was not mended shows as a lost block. It passes 100 seeds. It fails if bad twins are not written again, but in 40 seeds it did not find this bug when that was put back.
A disk that has shrunk is refused, so that was not run. The one reader of only one twin was [fold-1](fold-1-an-empty-segment-was-not-freed.md).

Two limits were seen, neither of which loses anything while one twin is sound. A checkpoint that has already begun leaves a bad twin to the next. And, by the code, a scrub reads the second twin only for a block that has bytes, so not for a page of which only holes and zeroed blocks still count.
