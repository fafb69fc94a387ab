# mends16-2: a kept parent left a rebuild no room

**Found by** [an attempt to break the fix](../checks/mends16.md) of [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md).

**How it showed.** A clone was flattened while nodes were down, and its parent was deleted. Their rebuild was refused for want of room, and groups stayed on two copies.

**Cause.** The parent was kept until the clone had all its copies, and those could not be made until the parent had gone.

**Fix.** While a rebuild is refused for room, or a node has no room to catch up, the monitors begin a scrub. They free each such parent once that has left nothing to repair (`planner/originals.rs`). `status` names the clone meanwhile.

To free the parent at once would have been simpler, but a block that had rotted unnoticed on both copies would then be lost, as in rescue-12.
Our first draft looked only at refusals. Its test showed that the monitors can also begin a rebuild that does not fit, since they reckon with a dead node's last recorded size.

**Tests.** The simulator's `a_kept_parent_makes_room_for_the_rebuild_that_it_waits_for` plays both cases, and the next test shows that rot keeps the parent.
The script `rescue/a-kept-parent-leaves-a-rebuild-no-room.py` passed in its one run, and has been deleted, since it judged by a time limit.

**Cost.** The rebuild waits for a scrub of the whole cluster, unless the dead nodes are declared lost. If that scrub finds a block that it cannot repair, in any volume, the parent stays until a later scrub is clean.
A block that rots on both copies between the scrub and the rebuild is not mended from the parent. The monitors' log has one more command.
