# node2-5: a block whose checksum every member has lost (open)

**How it shows.** In the simulator, a node is away while its chunk is written, and both members then lose the checksum of another block of that chunk. The node returns with the right bytes. They are not used, and the block gives EIO.

**Two ways there are mended.**

- A mend looked only for a copy that had both the bytes and their checksum. If one member had lost the checksum and the others the bytes, the block was given up, though all of it was there.
  A mend that has failed once now asks the members for the checksums that it lacks, stores them, and holds its own bytes against them. The test is `damage::a_block_is_mended_from_one_members_checksum_and_anothers_bytes`.
- A checkpoint that misread a page once destroyed its checksums: see [last-1](last-1-a-disk-that-garbled-its-reads.md).

Both tests failed before. The cost is one more question in such a mend, and a field in that question.

**Why the rest cannot be mended from what is kept.** Take two runs. In each the node misses one write and one trim. In the first the trim is of some other block, and in the second it is of this one.
A trim changes only the block's checksum, and leaves its bytes where they are. So once the members have lost that checksum, all three nodes have the same versions, checksums and bytes in both runs.
The node's bytes are right in the first, and in the second they are data that the guest has erased. Any rule that serves them in one serves them in the other, which promise 4 forbids. To compare them with the members' unverified bytes
does not help, since those agree in both runs.

Only a further record of which blocks were written could tell the runs apart, and the checksum is that record, already kept on every member. Another would move the fault to the run in which that is lost as well.
It has not been built. One bit for each block would take 320 MB of memory on a disk of 10 TB, and would have to travel with every catch-up.
A node that is away briefly does not need it, since it replays the entries that it missed.

**Tests.** `a_holder_that_missed_a_write_mends_a_block_whose_checksum_no_member_has` is the first run, and is expected to fail. `it_does_not_bring_back_a_block_that_was_trimmed_in_its_absence` is the second.

**Attacked.** The argument was checked independently. It holds for what is stored today, and does not show that no fix is possible. The test had gained its trim to fit the argument,
so its first form is back beside it as `so_does_one_that_missed_no_trim`, also expected to fail. Two fixes are left to try, and neither is small. Both hold the members' unverified bytes against the returning node's checksum, which shows that the block has not been overwritten.
To rule out a trim as well, each chunk could record the position of its last one, which mends that first form, or a trim could spoil the bytes that it leaves, which mends both and costs writes.
