# rescue-12: a returning node freed the only good copy of a block that had been merged

**Found by** the independent check of the tools for disasters at 62589170.

**How it showed.** A snapshot was deleted while a node was away, and a merged block then rotted on the other two. The node returned, and the block was lost for good.
Where the two had lost only the checksums, `accept-old` gave the deleted snapshot's bytes, or zeroes.

**Cause.** Repair looked for a block only in the layer that now holds it. The returning node had it a layer up, and its catch-up freed that layer.

**Fix.** A catch-up now takes a chunk's layers in order, and leaves the higher ones alone meanwhile. For a block that nobody can supply, it goes through them (`repair/chunk/merged.rs`). Bytes with the right checksum mend the block.
If no member has the checksum, the copy merges that block itself, and keeps the result for `accept-old`. A holder that has been replaced never catches up, so from format 9 on, mends and `accept-old` ask it for its higher layers. To put off merges while a node is away would have been simpler, but a full cluster with a dead node could then free nothing.

**Tests.** The simulator's `merges`.

**Cost.** The layers of one chunk are caught up one after another, if the node holds them already.

**A flattened clone.** The returning node also freed a deleted parent's chunks, which lie in other groups than the clone's and have other checksums.

4ed7ee10 kept the parent until each of the clone's groups had had three sound members, and flattened the clone again if it lost a copied block before then. That story and 1,000 seeds with snapshots passed.
But an independent check of it found three bugs, of which one takes only plain use, so it was undone.

- **mends12-1.** The second flattening rewrote every block, so an old copy that had been accepted in the parent replaced a sound block of the clone.
- **mends12-2.** The clone read through its parent again meanwhile, and got EIO for its own holes where the parent had lost its checksums.
- **mends12-3.** While the parent was kept, the clone's trims of nothing took space: 195 MiB for 1,008 of them, with one node of three down.

The second try keeps no link that a view could see. From format 9 on, the monitors only put off freeing the parent, until each of the clone's groups has had all its copies and the clone has no lost block.
Meanwhile they have the ancestors' primaries send the original of each lost block to the clone's primary (`primary/originals.rs`). That writes it only if it has the lost block's checksum, so no state of the parent can make a read wrong.
`damage::a_clone_that_was_flattened_onto_two_copies_…` was expected to fail and now passes, and the two stories after it show the limits.

The cost is space: a parent whose clone was flattened while a node was away is freed only once that node is back, rebuilt or declared lost. Each flattening also takes one more entry of the monitors' log.
If both members have lost the block's checksum too, nothing shows that the clone had not written it since, so it is not taken from the parent.

An independent check found two flaws in that, [mends16-2](mends16-2-a-kept-parent-leaves-a-rebuild-no-room.md) and [mends16-3](mends16-3-a-restore-frees-a-kept-parent.md). The first is open.
