# restores-3: a node that has served under an outdated restore stops the true state

**This bug is open,** and there was no time to try a fix. It is where the fix of [tools-3](tools-3-inventories-that-were-out-of-date.md) ends. An independent tester found it while trying to break that fix.

**How it shows.** Monitors that were restored from outdated inventories stop at the first node that has run since. A node that has been down all along, or has joined since, may reach them first, and boots.
If the true state is then put back, it stops on that node's word, and a later backup is refused as overtaken. No wrong bytes are served, and the disks keep their copies.

**Cause.** That node holds the signature of a state that the true one has never had, which is just how monitors that have gone back are caught.

**The way out.** Give that node a blank disk before the true state is put back, provided that the others have all its data. `it_can_once_that_node_has_a_blank_disk` shows that.

**What to try.** Restored monitors could welcome nobody until they have heard every node of the inventories, or an operator has given the rest up.

**Test.** `the_true_state_can_be_put_back_though_a_node_has_served_under_an_outdated_restore` is expected to fail.
