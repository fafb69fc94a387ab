# restores-3: a node that had served under an outdated restore stopped the true state

Found by an independent attempt to break the fix of [tools-3](tools-3-inventories-that-were-out-of-date.md).

**How it showed.** Monitors that were restored from outdated inventories stop at the first node that has run since. A node that had been down all along reached them first, and booted. The true state then stopped on its word, when it was put back.

**Cause.** That node held the signature of a state that the true one never had, which is just how monitors that have gone back are caught.

**Fix.** Restored monitors boot no first node until nodes of two failure domains have [vouched](../vouching.md) for them. To wait for every node of the inventories would let one dead disk hold up the whole restore, and was not built.

**Test.** `the_true_state_can_be_put_back_though_a_node_has_reached_an_outdated_restore`, which was expected to fail before.

**What is left.** It still happens if nodes of two failure domains were both down all along, and come first. Give those blank disks before the true state is put back.
