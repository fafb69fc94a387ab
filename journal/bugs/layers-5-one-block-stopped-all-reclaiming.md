# layers-5, node-7, layers-11b: one lost block stopped other volumes' merges and flattenings

**How it showed.** A block beneath a snapshot had no good copy. Once 512 other volumes had deleted snapshots, no more space was won back anywhere (layers-5, node-7).
Four clones of such a snapshot took all of a lane's places for flattening, and `flatten --wait` of a sound clone hung with no word (layers-11b).

**Cause.** Plans left the map only when every group had finished every plan, and a merge left a damaged segment for ever. A flattening kept its place at an obstacle.

**Fix.** A group reports after one pass, and names the volumes that it had to leave. The other plans go, and those go to the back of the queue. A later layer
can be merged over a lost block, and replaces it. A flattening that is at an obstacle takes no place.

**Tests.** In `sim/tests/protocol/damage.rs`, `a_lost_block_that_has_been_overwritten_…`, `a_merge_that_waits_…` and `clones_that_a_lost_block_…`, which all failed before.

**Cost.** The report and the monitors' command have new fields. A lane may have more than four flattenings open.

**The clone itself** (the rest of layers-11b) could at first not be flattened, even if it had overwritten the lost block, since a flattening had no way to copy one. A node now says when its 30 s search is over,
and a flattening that has `--give-up-lost-blocks` then goes block by block and writes a mark of damage for each that is lost. The clone reads as before: EIO there, until the block is written. Only a flattening's pass allows that write.
`damage::a_clone_that_has_overwritten_…` and the story after it failed before. `a_flattening_waits_for_the_one_good_copy_…` shows that it does not give up on a disk that may recover.
It costs a new kind of answer and of write. `flatten --wait` still ends with an error while the block is sought. If the parent's block is mended after all, the flattened clone's is not.

**Attacked.** A merge took a block for lost, and freed its one good copy, while that disk failed every read for a time. That is mended as [node2-1](node2-1-a-disk-that-read-nothing.md).

The mark of damage was attacked too. One that came late overwrote the good bytes that a second gateway had copied meanwhile, and the clone lost a block that its parent had got back (**node3-1**).
The primary now writes a mark only where the clone's bottom layer has nothing, at the cost of one read. `a_late_mark_of_damage_spares_…` failed before.
A mark that raced a guest's write and the restart of each member did no harm (`a_mark_of_damage_spares_a_guests_write_…`). By reading, only a flattening's pass can send one, and that may write any bytes there anyway.
At first a merge moved a lost block down, and every flattening wrote marks. [last-1](last-1-a-disk-that-garbled-its-reads.md) ended both, so even a clone that has overwritten the block now needs the flag.
