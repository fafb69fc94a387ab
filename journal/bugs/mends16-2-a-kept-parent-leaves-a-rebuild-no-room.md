# mends16-2: a kept parent leaves a rebuild no room

**This bug is open.** [An attempt to break the fix](../checks/mends16.md) of [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md) found it.

**How it shows.** A clone is flattened while nodes are down, and its parent is deleted. Their rebuild is refused for want of room, and groups stay on two copies until the nodes are declared lost.
The monitors can also begin a rebuild that does not fit, since they reckon with a dead node's last recorded size.

**Cause.** The parent is kept until the clone has all its copies, and those cannot be made until the parent has gone.

**A fix was tried, and undone (mends19-1).** With 98b089ea the monitors began a scrub while a rebuild lacked room, and freed each such parent once that had left nothing to repair. That ended the wait, on real processes too.
But an independent check showed that it also freed a parent whose room could not make the rebuild fit. The clone then stayed on two copies for the whole outage, and a block that rotted on both was lost, in 2 runs of 2. The earlier program mends that block.

The monitors know only a snapshot's size, and not the room that it takes, so a thin parent would still be freed for nothing. A census could tell them, and has not been built.
Even that would leave the clone without its parent until the rebuild reached it. The old bug loses nothing and one command ends it, so we went back to that. `status` now names the clone.

**Tests.** The simulator's `a_kept_parent_makes_room_for_the_rebuild_that_it_waits_for` is expected to fail, and takes the place of a script that judged by a time limit.
`it_is_named_meanwhile_and_mends_what_rots_on_the_clone_s_two_copies` stages mends19-1.
It covers only a rebuild that is refused. The undone fix had a test that rotted more blocks, some on all three of the clone's copies, which only its scrub could find in time. That test fails without the scrub, and went with it.
