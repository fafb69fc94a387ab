# restores-1, restores-2: after a restore, a salvage took the wrong copies

An independent tester found both while trying to break the fixes of [tools-6](tools-6-one-group-prevented-a-restore.md) and [tools-8](tools-8-a-restore-passed-over-the-best-disk.md), which had caused them.

**How they showed.** A restore had left groups waiting for `node salvage`, and the operator followed `status`.

- restores-1: two old disks held every block between them, but whichever was salvaged first erased some of the other's: 21 or 8 blocks of 64.
- restores-2: a copy that was behind, or one that had only begun to be filled, was listed before a better one. That lost 64 writes of 64, and 110 blocks of 128.

**Cause.** A group needs two members, so one with a single remnant was given a second that had nothing, and a salvage covers all of a node's groups. The restore knew which copy was best, but kept only a mark on each node.
And a copy that is being filled looked like an old one, with the latest commit point of all.

**Fix.** Such a copy now has a state of its own on the disk. The restore ranks each group's copies, unfinished ones last, and keeps that order until the group is salvaged. `status` follows it.
A salvage leaves the groups of which another node has more, unless the node has no others, so an operator who knows better gives the order twice.

**Tests.** `a_salvage_leaves_the_groups_of_which_another_node_has_more` and `an_old_copy_is_better_than_one_that_is_behind_it…` each fail with their rule removed. tools-8's test now checks the order too. The tester's four cases now keep every block.

**Cost.** One more state of a copy, on disks and in messages, and one more field for each group in the monitors' state.
