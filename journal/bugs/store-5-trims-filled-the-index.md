# store-5: trims filled the index, while the disks showed as empty

**How it showed.** A clone of a small image was resized to 20 GiB and trimmed, as `mkfs` would. With 768 KiB of 3 GiB shown as used, another tenant's first write got ENOSPC.
A plain volume did the same if each chunk was written, and then trimmed in parts.

**Cause.** A disk has room for as many chunks as segments, and a chunk that stores nothing still counts. A clone's trim made such a chunk everywhere, since a primary cannot see the parent.
A chunk that several trims had emptied was never freed. And only segments were reported.

**Fix.**

- Before a clone's trim, the gateway reads the ancestors' checksums for those blocks. If they are all blank it sends `Write::Erase`, which makes no chunk. At first it also freed the clone's own, and 14 seeds in 1,000 failed: a partial write that is under way may carry that chunk's old bytes as its base.
- The store notes a chunk that is left with only holes, and the primary frees it with an entry of its own.
- Heartbeats report chunks as used where they outnumber segments, so `status`, its warnings and the planner see them. `volume usage` then counts a segment for a chunk that only masks.

**Tests.** `trimming_a_clone_takes_room_only_where_its_parent_has_data` and `a_chunk_that_is_trimmed_in_parts_is_freed` fail without the fix. So does a new check of `status` in
`trims_that_make_more_chunks_than…`, which now trims ten clones of a parent with data, since an empty parent needs no masks. With the reproducer, no trim is refused and the neighbour can write.

**Cost.** There is one new kind of write. A clone's trim takes a read of checksums for each chunk and ancestor, and waits if the ancestor's group cannot be read.

To hide data that a parent does have still takes a chunk, as the snapshots' page says. An emptied chunk keeps its place until its next trim if its primary changes in the moment before it is freed.

**Attacked.** A trim that needs no mask was held back while partial and whole writes, a snapshot or a flattening passed it, and a clone of a clone was trimmed across its parent's mask and its grandparent's data (`protocol/layers.rs`).
No wrong byte was read. By reading, freeing an emptied chunk changes no read or diff, since only a bottom layer with nothing but holes is freed.
