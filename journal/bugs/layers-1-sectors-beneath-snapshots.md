# Small writes beneath many snapshots stopped the cluster

This covers layers-1 and layers-11d.

**How it showed.** Beneath 400 snapshots, 63 writes of 512 bytes kept one primary after another inside a single turn until it was marked down (layers-1).
A few hundred cold reads beneath 1,000 snapshots took a node to as much as 1.4 GiB (layers-11d).

**Cause.** A partial write found its base one layer at a time. After each layer, every waiting write began again from the top, and searched a list that had an item for every layer of every write.
A read asked every layer that was in doubt at once.

**Fix.** A partial write takes one layered read (`primary/stack_merge.rs`), and costs next to nothing while that is under way. A group has at most 32 such reads.
A layered read goes down sixteen doubtful layers at a time, and stops once every block has a supplier (`node/src/layers.rs`).
In one turn a group looks through at most 4,096 layers for its writes, and as many for its reads, and then lets the node get on. Chunks with few layers go ahead (`node/src/effort.rs`).

**Tests.** Both in `sim/tests/protocol/deep.rs`, and both seen to fail without the fix. The simulator has no clock for work, so nothing there tests the bound on a turn.

**The reproducers afterwards.** Beneath 400 snapshots, the 63 writes were answered in 0.1 s, and no node was marked down. Beneath 1,000, the 256 reads took a node from 27 to 46 MiB, and another volume waited up to 0.6 s, with a debug build on a busy machine.
At the extreme, 1,000 writes beneath 1,000 snapshots were all answered in 3 to 6 s, but another volume waited up to 1.4 s, and in two runs of four some nodes were briefly marked down.
That machine had four times as much work as cores. In the simulator, 252 such writes never kept a node for more than 3 ms.

**Cost.** A cold read beneath many layers takes one round trip to the disk for every sixteen, where it took one for all. A partial write waits for the tail if a gateway has just written its block in a lower layer.

**Attacked.** Partial writes and cold reads beneath sixty snapshots, which were deleted and merged meanwhile, gave no wrong byte: `deep::searches_through_many_layers_miss_no_block_that_a_merge_moves_meanwhile`.
The sabotage patch `partial-sees-stack` is still caught.
