# path-2, leads-26: once a volume had had a snapshot, its trims took space and freed none

**Found by** the independent check of the path of a request, and that of earlier leads, at 62589170.

**How it showed.** A volume of 480 KiB, whose only snapshot had been deleted, filled a cluster of 414 MiB by trimming what it had never written. Another trimmed all that it had written during a backup, and still took 192 MiB.

**Cause.** Above layer 0, every trim of less than a chunk became a mask, whether or not anything lay beneath. A mask of part of a segment takes a whole one, and an empty chunk was freed only in layer 0.

**Fix.** A trim makes holes wherever the chunk has no lower layer and no parent. Elsewhere it leaves out the parts of segments that read as zeroes already. A merge into the lowest layer of the lowest run turns masks into holes, and an empty chunk is freed in any layer.
A segment that an earlier release has masked is freed when it is trimmed again.

**Tests.** The first three in the simulator's `thin`, such as `trims_in_a_chunk_that_was_first_written_under_a_snapshot_take_nothing_and_free_all`.

**Cost.** One case may give a harmless false count in a scrub: a segment that was wholly masked piece by piece, of which only some members have given up the extent, and which is trimmed again once nothing lies beneath. They then differ in holes and masks, which read alike.
