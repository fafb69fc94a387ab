# own-1: two members disagreed, and reads got either

**How it showed.** By reading, and then in a story. Two members held different bytes for a block, each with a valid checksum, and there was no third. A scrub changed neither and reported nothing.
No fault that we know of leads there, now that checksums are keyed: it takes a bug, or someone who writes to a disk.

**Cause.** A scrub acted only where two members agreed against a third.

**Fix.** A block on which the members differ, and no two agree, is *disputed*. It goes on the copy's list of damage, and reads as damaged to guests and to catch-ups, though no byte is changed.
Its mend asks the others for checksums, which has them compare the chunk too. Reads wait while a third node is down, and otherwise give EIO until a third member decides or the block is written.

**Test.** `scrubs::where_two_members_disagree_neither_is_believed_until_a_third_decides` falsifies each member in turn. Before, a read was answered from either.

**Cost.** Such a block cannot be read, though one copy may be right.

**More than the disk keeps.** The disk keeps sixteen runs of disputed blocks for each group, and a restart used to forget the others. A full list now stands for every block that comes after it, too.
Those are withheld until another member's checksums agree, which mends ask for at once. `scrubs::so_do_more_disputes_than_the_disk_keeps` failed before. Such a restart costs a reading of those chunks, and reads of them go to the other members meanwhile.

**Before a scrub.** Only a scrub finds a dispute, so there must be no way for one to arise. A block gets a checksum in these ways, and in no other:

| way | why the members agree |
| --- | --- |
| an entry is applied | it carries whole blocks and their checksums, made once. A position names one entry, and only committed ones are applied |
| a catch-up skips a chunk | its version is the source's, and a version names the contents. A history that was given up has positions of its own, since intervals are never reused |
| a catch-up or a mend takes a member's block | that member is complete, and the asker has applied as much as it had |
| a mend takes an outsider's block | it has the expected checksum, or its chunk has the asker's version or a later one |
| the disk is read | the root vouches for the image, that for each page, and the page for each block. So an old or misplaced part reads as damaged, and a disk that is old as a whole is a copy with an earlier log |

The fourth had a hole, which was found by reading. A mend that began before peering took any later version for its own history's, though it could be that of a write which the group then gave up. A later version now counts only
if it is of the present interval (`opinion::an_outsider_that_is_ahead_…`, a unit test; no story has reached it). Every seed ends with a scrub that must find no two copies apart.

What remains is someone who has the cluster's key and rewrites a disk, as the tests do, or a node whose memory or program is wrong. [The guarantees](../../docs/concepts/guarantees.md) exclude both.
To compare two members at every read would not stop the first, who can rewrite both.

**Attacked.** At first the disk kept none, and a member that restarted gave out its false bytes. `scrubs::a_dispute_outlives_a_restart` failed so, and now passes. The journal has one more kind of record.

That record was attacked in turn. A disputed block was overwritten, and both members lost power at twelve moments afterwards. It could be read each time (`scrubs::a_dispute_that_a_write_has_settled…`).

The table was checked independently against the code of catch-ups and mends, with the marks of damage that merges and flattenings write. No other way to a dispute was found, so no fix is left to try within the faults that are promised.
The guarantees exclude an attacker and a process that lies, and do not name faulty memory. A bit that flips in a block or in its checksum makes damage, and no dispute. `an_outsider_that_is_ahead_…` fails if the interval is not compared.
The sabotage patch `learner-shows-version`, which moved with that rule, is still caught.
