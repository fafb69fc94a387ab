# leaves-3: a member that had just been replaced was not heard

**Found by** the independent check of leaves and peering at 62589170.

**How it showed.** A node was drained, and 0.1 s later the site lost power and the other disks forgot their last writes. All 43 blocks that the drained node still held read as old.

**Cause.** A group remembered its former member only while it had two. The new member could go back to before its catch-up, and then vouched for nothing.

**Fix.** From format 9 on, a full group remembers the replaced member too, and recalls it in the same way, with any other live holder. The leader lets it go only once it has saved every member's mark from after the change.

**Tests.** `former::it_is_heard_though_another_has_just_taken_its_place`. `forgotten::nor_does_a_reminder_that_is_forged…` now waits for that release before it notes the epoch.

**Cost.** A drained node is empty up to 0.75 s later, and `node remove` waits for that. If two members are replaced within that time, the earlier is heard only if it is up.

**A second cause.** On a loaded machine the script still showed the bug in 15 of 117 attempts. A member that was found stale was dropped, and the group forgot the replaced one with it. It now remembers both, and 0 of 79 attempts showed the bug. See `former::a_replaced_member_is_still_needed_once_a_stale_one_has_been_dropped`.
