# promises-11a: a group on one copy found no room for a second

**How it showed.** Two nodes of a nearly full cluster died. Groups that were left with one copy began a second on a substitute, tenants of other groups took the room first, and those groups took no writes.

**Cause.** A copy took its room as it went, and came before tenants only for the last 64th of the disk. Several copies could each be half made, and between them fill it.

**Fix.** The primary of a stalled group tells its learner how large the group is, and repeats that while it waits. The learner keeps that much from tenants and from other repair (`node/src/space.rs`).
A copy that would not fit is not begun, so the group soon turns to another node and leaves nothing behind. A second copy may also take seven eighths of what is held back from tenants, where other repair may take half.

**Test.** `new_writes_to_other_groups_do_not_take_the_room_that_a_second_copy_needs` sends the writes once the groups have stalled, and fails without the fix.
The first reproducer passed in one run of three before, and now in three of three, with waits of 1.8 to 4.1 s.

**Cost.** There is one new message. While a second copy is being made, first writes to its node's other groups can get ENOSPC before the disk is full.

**What was left.** If the disks were full before the deaths, the room did not exist. `disks_that_were_full_before_two_nodes_died…` showed that. Its writes land
within 16 ms of the deaths, before the monitors know of them. The five live disks then have 208 segments free in all, and the 40 stalled groups need 339. There are only two ways to have that room:

- **Take it from healthy groups,** by deleting their third copies. That buys service with a copy, just when nodes are dying.
- **Never give it to tenants.** Two deaths among N equal nodes need 2 / ((N − 1)(N − 2)) of every disk: a third with four nodes, a tenth with six, and from ten up about the 32nd that is kept already.
  Small clusters would refuse writes with that much free, and a third death would need more again.

At first we did neither. [The second is now done](promises-11a-a-reserve-for-two-deaths.md).

**Attacked.** The size that a primary gives was believed without bound, which is [mended](room2-1-flaws-in-keeping-room.md). The argument above was checked. Its formula is right, and no order of copying makes room that does not exist.
But it shows that a fix is dear, and not that there is none: a cluster of four could keep a quarter of each disk from tenants. The README's old advice of 85% was too high for small clusters:
with four nodes, no group stayed stalled at 73% full, and ten did at 80%.
