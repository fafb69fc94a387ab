# rescue-12: a returning node freed the only good copy of a block that had been merged

**Found by** the independent check of the tools for disasters at 62589170.

**How it showed.** A snapshot was deleted while a node was away, and a merged block then rotted on the other two. The node returned, and the block was lost for good.
Where the two had lost only the checksums, `accept-old` gave the deleted snapshot's bytes, or zeroes.

**Cause.** Repair looked for a block only in the layer that now holds it. The returning node had it a layer up, and its catch-up freed that layer.

**Fix.** A catch-up now takes a chunk's layers in order, and leaves the higher ones alone meanwhile. For a block that nobody can supply, it goes through them (`repair/chunk/merged.rs`). Bytes with the right checksum mend the block.
If no member has the checksum, the copy merges that block itself, and keeps the result for `accept-old`. A holder that has been replaced never catches up, so from format 9 on, mends and `accept-old` ask it for its higher layers. To put off merges while a node is away would have been simpler, but a full cluster with a dead node could then free nothing.

**Tests.** The simulator's `merges`.

**Cost.** The layers of one chunk are caught up one after another, if the node holds them already.

**A flattened clone.** The returning node also freed a deleted parent's chunks, which lie in other groups than the clone's and have other checksums. From format 9 on the monitors keep the parent until each of the clone's groups
has had three sound members, and flatten the clone once more if it loses a copied block before then (`monitor/src/state/recopy.rs`). That block gives EIO until the second flattening reaches it.
To hold the first flattening back would have been simpler, but none could then end while a node of three is down. `damage::a_clone_that_was_flattened_onto_two_copies_…` failed before.

That costs a deleted parent's space for as long as the clone has a degraded group. And a flattening now reads only the parent, so one that resumes can stop at a lost block which it had already copied.
