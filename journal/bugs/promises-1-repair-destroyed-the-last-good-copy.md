# promises-1, promises-2, copies-2, copies-3, copies-4, promises-5, node-5: repair destroyed the last good copy, and forgot damage

**How it showed.** A block had rotted on two members, or on one while another's disk was replaced.

- promises-1, node-5, copies-2: the third node was sidelined, lagged or restarted while its data moved. Its copy was deleted unasked.
- promises-2: it returned, and its good bytes were overwritten with a member's mark of damage.
- copies-3: damage that had been found was never mended, while `status` counted three copies.
- copies-4: one failed read became a permanent mark. promises-5: a partial write got EIO just as the good copy returned.

**Cause.** Nothing remembered damage. A mend was tried once, or dropped, and one refusal stood for good, even across intervals. The map forgot a node
as it left the home, and a group was clean whatever marks it had. A mark also replaced the checksum, which was the only proof that older bytes were still right.

**Fix.** Each copy lists its damaged blocks (`repair/damage.rs`), and a flag in its log outlives a restart. Mends come from that list, read the block again first, and are repeated
for as long as it takes. The map names a group's *former holders*. They are asked, cannot be removed, and keep their copies until no member needs mending.
An outsider's block counts if it has the expected checksum, whatever its chunk's version. A catch-up that finds no bytes stores that checksum alone.
[protocol.md](../../docs/internals/protocol.md#catch-up-scrub-and-mending) has the rules.

**Tests.** The stories in `sim/tests/protocol/damage.rs`, all of which failed before. A third of the seeds now end with `seed/last_copy.rs`, where 17 of the first 300 failed.
Every seed checks that no block is called lost while a disk has it. The audit for hidden damage now allows a checksum without its bytes, if every copy may have rotted and the log says that it has damage.

**The reproducers** now read 15 of 15 blocks (promises-1), 16 of 16 (promises-2), 128 of 128 (copies-2) and 32 of 32 (copies-3). No block is called lost in copies-4, and all 16 writes succeed in promises-5.

**checker-1** came with the first form of this fix: any try in which a holder was silent began the 30 s again, so ordinary lags kept a group with a lost block degraded for minutes.
The time is now added up. The test is `damage::nor_do_hiccups_keep_its_group_degraded`.

**Cost.** The map, acknowledgements and the journal have new fields. Each move of a copy takes one more change of the map. A read of a block that no live node has now waits for a dead
former holder even after its rebuild, until that is declared lost. A block that is good nowhere holds up a drain for 30 s. A copy that restarts with damage is scrubbed.

**What it cannot do.** If no member has even the checksum, and the chunk was written while the holder was away, nothing tells its bytes from old ones, and they are not used.

**Attacked.** A disk that failed every read for minutes, and a restore, each still lost the last good copy: see [node2-1](node2-1-a-disk-that-read-nothing.md). A former holder that hears only summaries kept it,
and no group splits while one needs mending. Checksums without their bytes outlived power cuts and checkpoints (`store/tests/store/notes.rs`).
The audit's new allowance covered a whole copy. It now covers only the blocks that the node has asked others for.
