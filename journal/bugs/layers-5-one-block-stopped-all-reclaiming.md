# layers-5, node-7, layers-11b: one lost block stopped other volumes' merges and flattenings

**How it showed.** A block beneath a snapshot had no good copy. Once 512 other volumes had deleted snapshots, no more space was won back anywhere (layers-5, node-7).
Four clones of such a snapshot took all of a lane's places for flattening, and `flatten --wait` of a sound clone hung with no word (layers-11b).

**Cause.** Plans left the map only when every group had finished every plan, and a merge left a damaged segment for ever. A flattening kept its place at an obstacle.

**Fix.** A group reports after one pass, and names the volumes that it had to leave. The other plans go, and those go to the back of the queue. A block that has been sought
in vain for 30 s is moved down as a damaged block, where a later layer may replace it. A flattening that is at an obstacle takes no place.

**Tests.** The last three stories of `sim/tests/protocol/damage.rs`, which all failed before.

**Cost.** The report and the monitors' command have new fields. A lane may have more than four flattenings open.

**What is left.** A clone cannot be flattened while its parent has a lost block, even one that the clone has overwritten. `flatten --wait` says so, and the clone reads as before.
`damage::a_clone_that_has_overwritten_its_parents_lost_block_can_be_flattened` shows it, and is expected to fail.

**Attacked.** A merge took a block for lost, and freed its one good copy, while that disk failed every read for a time. That is mended as [node2-1](node2-1-a-disk-that-read-nothing.md).
