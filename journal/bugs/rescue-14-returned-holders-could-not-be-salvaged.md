# rescue-14: real holders that returned after `--give-up-lost-groups` could not be salvaged

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** They showed the empty members to be stale, but `status` offered only those members, and 3,072 blocks became zeroes.

**Cause.** Only members, and nodes that had been dropped or ranked by a restore, counted as holders.

**Fix.** Every node that a stranded group informs is asked what it holds, and one that has more than the expected holders is offered first ([one ranking](../salvage-ranking.md)).

**Test.** `holders_are_ranked_by_what_they_have_though_the_best_is_no_member`.

**Cost.** It needs format 9.

**What is left.** A holder that returns after the empty group has become active, or that the group does not name, is not asked.
