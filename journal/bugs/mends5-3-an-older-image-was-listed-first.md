# mends5-3: after a restore an older image was listed first, and a salvage took groups of which another node had more

Found by an independent attempt to break [the ranking of old copies](../salvage-ranking.md).

**How it showed.** After a restore, the operator tried another image in one node. It was older than the best, but `status` listed it first. Following that lost 256 of 768 blocks.

**Cause.** A restore cannot know which earlier disk is a node's current one, and took any to be. The logs could not correct that, since an old copy that has led for a moment has the later entry.
For the same reason a salvage could not tell which groups to leave, and took all of its node's.

**Fix.** Each holder also says when it was last written to. After a restore, a disk that is put back comes first only if it may have a write that its rival lacks.
The salvage of a node that `status` lists first, or that has the most of some group, leaves the groups in which another has later writes. The command names the next node.

**Test.** `a_disk_that_is_put_back_after_a_restore_comes_first_only_if_it_has_a_later_write` and `that_of_one_of_the_best_nodes_leaves_the_groups_of_which_another_has_more`.
The second replaces half of `a_salvage_goes_on_from_the_node_that_it_names_and_no_other`, which demanded the loss.

**Cost.** It needs format 9. Images from different moments may need several salvages, and `--wait` fails until the last.
