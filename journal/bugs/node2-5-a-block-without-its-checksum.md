# node2-5: a block whose checksum every member has lost

**How it showed.** In the simulator, a node is away while its chunk is written, and both members then lose the checksum of another block of that chunk. The node returns with the right bytes. They are not used, and the block gives EIO.
One bad sector on each member was enough, and cost up to 512 blocks.

**Cause.** A block's checksum is the only record of which bytes are current, and each disk kept it once.

**Fix.** Every page of checksums is written twice, the second time to a *twin* in another part of the disk. A read or a checkpoint that finds a page damaged takes the twin, extent by extent. The digest in the image vouches for either,
so nothing is believed that was not believed before. A scrub reads both, and a page with one bad twin is logged and written again by the next checkpoint. It does not matter what the absent node missed, and the blocks that were written in its absence are saved too.

Two earlier fixes stay. A mend joins one member's checksum with another's bytes (`a_block_is_mended_from_one_members_checksum_and_anothers_bytes`), and a checkpoint does not write back a page that it misread ([last-1](last-1-a-disk-that-garbled-its-reads.md)).

**Tests.** `damage::a_bad_sector_of_checksums_on_each_member_costs_no_block_while_the_third_misses_writes` plays the story with no trim, with a trim of another block and with a trim of this one. The store has three tests with `twin` in their names.
All four fail if the twin is not read. Seeds that rot every node now spoil one twin of every page as well, and their check of lost blocks no longer excuses a member that lacks the checksum.

**Cost.** A checkpoint writes one more sector for each page that it folds, and a scrub reads one more for each. The twins take 0.4% of a disk, whose layout has changed.

**Two other fixes would serve stale bytes.** Both were to hold the members' unverified bytes against the returning node's checksum, and to rule out a trim, by recording each chunk's last one or by spoiling what a trim leaves. Neither was built, because equal bytes do not show
that the block was never overwritten. A disk that loses a write keeps the old bytes, and a lost checksum is just how that shows. `nor_one_whose_later_write_the_members_disks_have_lost` is such a run: there is no trim, all three disks have the same bytes,
and those bytes are old. Either fix would serve them, which promise 4 forbids.

**What no fix can mend.** If every member loses both twins, the block still gives EIO. Take two runs, in one of which the absent node misses a change to this block, and in the other a change to its neighbour. Its disk is the same in both, so only the members' records
can tell them apart. Whatever a design records, a fault can destroy it on every member, and a rule that then serves the block in one run serves stale bytes in the other. More records can only raise the number of sectors that this takes, which was two and is now four.

Two tests erase the checksum through the store, and so from both twins. They were expected to fail until there was an order for this case (see the end of this page).
`it_does_not_bring_back_a_block_that_was_trimmed_in_its_absence` is the run in which EIO is the right answer.

**Attacked.** Random changes were run with a power cut after every operation, while one twin of every page kept going bad, on the smallest disks and with both sizes of sector. That found [twins-1](twins-1-a-page-was-folded-twice.md).

The argument against a further fix was checked by building one: a returning node keeps its own checksum wherever no member has any. In the two open tests and in `nor_one_whose_later_write_the_members_disks_have_lost` all three disks have the same bytes
and this block was not trimmed, so it acts there as either of the two candidates would. It mended the block in both open tests, and served the old bytes in the third. So it was taken out again, and the verdict stands: what is left cannot be closed.

Two things qualify the count of sectors. A checksum that is still loose has no twin: it is in the image, whose loss makes the whole copy incomplete. And two bad sectors leave the extent's digest, which the open tests erase as well. It could vouch for
the returning node's checksums of a segment that has not changed, but not for one that was overwritten and folded in its absence. That would narrow this case again without closing it, and it was not built.

**The operator's way out.** `volume accept-old` has such a block read as the absent node's copy, and says that the bytes may be old. A catch-up now keeps the checksum that it used to erase, so that the copy can be verified.
[old-copies](../old-copies.md) has the design. The two open tests are now ordinary ones, named `once_accepted_…`: the block is lost until the order, and is then read rightly.
The simulator's `old_copies` plays the order among writes, restarts, power cuts and lost messages, and `an_operator_accepts_old_copies_of_blocks_that_have_lost_their_checksums` spoils both twins on real disk files.

**An attempt to break the order,** by reading only, found no way to replace a readable or a newer block. A write between the questions and the entry is either in the tail,
or has cleared the block's mark as it was applied, and both are checked in the turn that proposes. But the copy that it takes need not be the newest of the old ones: a member's
is preferred to that of an outsider with an earlier version of the chunk, though the outsider's block may be later.
