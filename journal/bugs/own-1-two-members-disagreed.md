# own-1: two members disagreed, and reads got either

**How it showed.** By reading, and then in a story. Two members held different bytes for a block, each with a valid checksum, and there was no third. A scrub changed neither and reported nothing.
No fault that we know of leads there, now that checksums are keyed: it takes a bug, or someone who writes to a disk.

**Cause.** A scrub acted only where two members agreed against a third.

**Fix.** A block on which the members differ, and no two agree, is *disputed*. It goes on the copy's list of damage, and reads as damaged to guests and to catch-ups, though no byte is changed.
Its mend asks the others for checksums, which has them compare the chunk too. Reads wait while a third node is down, and otherwise give EIO until a third member decides or the block is written.

**Test.** `scrubs::where_two_members_disagree_neither_is_believed_until_a_third_decides` falsifies each member in turn. Before, a read was answered from either.

**Cost.** Such a block cannot be read, though one copy may be right.

**What it cannot do.** Only a scrub finds a dispute. The disk keeps sixteen runs of disputed blocks for each group. After a restart, the copy answers for any others until its scrub reaches them.
`scrubs::so_do_more_disputes_than_the_disk_keeps` shows that, and is expected to fail.

**Attacked.** At first the disk kept none, and a member that restarted gave out its false bytes. `scrubs::a_dispute_outlives_a_restart` failed so, and now passes. The journal has one more kind of record.

That record was attacked in turn. A disputed block was overwritten, and both members lost power at twelve moments afterwards. It could be read each time (`scrubs::a_dispute_that_a_write_has_settled…`).
