# tools-5: a member that was dropped for its old disk could not be salvaged

**How it showed.** Three members came back on old disks, half a second apart. The first one's current disk was then put back, but `node salvage` refused it, and the salvage that `status` offered overwrote it: 64 writes of 64 were lost.
With two blank disks and one old one, only the blank ones could be salvaged. An independent tester of the operator's tools found it.

**Cause.** The first was dropped while the monitors still took the others for alive. A group remembered the member that it had dropped only if that was not stale.

**Fix.** A group of two also remembers a member that it dropped as old or blank. That one is no witness and is never waited for, but it can be salvaged. It is listed before old members if its current disk is back, and otherwise between them and blank ones.
The tester suggested admitting every learner. But a salvage covers all of a node's groups, so a learner that has nothing would then erase what others hold.

**Test.** The simulator's `a_member_that_was_dropped_for_its_old_disk_is_salvaged_on_its_current_one` fails without the fix. Both of the tester's scripts now pass.

**Cost.** One more field for each group in the monitors' state.
