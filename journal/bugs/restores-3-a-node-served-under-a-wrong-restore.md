# restores-3: a node that had served under an outdated restore stopped the true state

Found by an independent attempt to break the fix of [tools-3](tools-3-inventories-that-were-out-of-date.md).

**How it showed.** Monitors that were restored from outdated inventories stop at the first node that has run since. A node that had been down all along reached them first, and booted. The true state then stopped on its word, when it was put back.

**Cause.** That node held the signature of a state that the true one never had, which is just how monitors that have gone back are caught.

**Fix.** Restored monitors boot no first node until those of all but one failure domain have [vouched](../vouching.md) for them. Any write since the inventories has reached two. The first fix waited for only two domains, which might both have been down all along.
To wait for every node would let one dead disk hold up the whole restore, and was not built.

**Test.** `the_true_state_can_be_put_back_though_a_node_has_reached_an_outdated_restore`, which was expected to fail before, and `or_though_nodes_of_two_failure_domains_have`, which was not run without the fix.

**Cost.** If nodes of two domains die after their inventories were taken, they must be declared lost, or left out of another restore.
