# own-6: room was kept only while the monitors answered, and only a witness could withdraw a write

[The first fixes](own-6-room-for-an-absent-node.md) left three tests that were expected to fail.

**With no answer, a primary had no limit.** So a node could be outgrown while the monitors were down, or 60 ms away. The map now has each node's capacity, and a primary that has had no answer for 20 ms
lets the groups that it leads fill seven eighths of their even share of the absent node (`node/src/quotas.rs`). Shares add up without anybody's word, and the eighth is for groups that were larger than theirs already.
The leader hands out the room of those shares only a segment at a time, and an answer echoes what had been spent when it was asked for. Without the first of these, one of 84 simulated floods still outran it.

**A backup that had lost power could not withdraw a write,** since it might have acknowledged it and forgotten. But its primary can tell. Nobody else commits an entry without first sending its author one of their own.
So the primary remembers the first writes that it has made since it last followed anybody. If its only backup refuses one, it asks for a new interval and begins that without them (`node/src/group/first_writes.rs`).

**Tests.** `it_does_so_though_the_backup_has_lost_power` and `nor_if_the_leader_is_so_far_away…` were expected to fail, and now pass. `a_node_can_catch_up_however_much_was_written_while_the_monitors_were_down_too`
takes the place of the third, which required twice as much to be written as the absent node holds. It requires four fifths while the monitors are down, all once they are back, and the same trim.
`chunks_that_lack_a_slot…` now forges quotas where it dropped them, so that its rebuild still runs out of room. The bug has no other reproducer.

**Cost.** While a node and the monitors are all down, first writes to that node's groups wait once a primary's share is taken, or if the monitors' last word was that the node is full. Overwrites, trims and reads go on.
The map has one more number for each node, and three messages have changed.

**What is left.** If the primary has restarted too, no process remembers whether the write was acknowledged. Its commit point is not durable, and the backup's disk may have gone back.
To withdraw it could then lose an acknowledged write, and to keep it takes room that does not exist, so no cure is possible. `and_though_the_primary_has_restarted_too` shows this, and is expected to fail.

It takes more writes on their way to one disk, as it fills, than the 32nd that is held back: 30 GiB of segments on a disk of 1 TB, and four segments in the test. Two ways to prevent it were worked out.
Neither was built, so this is not a failed attempt. These are the reasons.

- **A durable commit point** would let the restarted primary tell. Every first write in a group of two would wait for a second flush. It would help only where the primary's own disk is proved, so not after a power cut of both.
  And it adds a rule by which entries are discarded. A mistake in that rule loses an acknowledged write, whereas this bug loses nothing and ends when space is freed.
- **Room for all that may be in flight** would take a third of a small disk, or else smaller allowances, which cost first writes there a round trip. Neither closes the bug. A reservation lapses after a second and is forgotten
  in a restart, repair may use most of what is held back, and an entry can come later than both. With 100 groups on a disk of over 50 GiB the 32nd already covers every allowance.

**Attacked.** No way was found to withdraw a committed write. In `but_it_keeps_a_write_that_another_primary_has_committed` the other member commits one and forgets that, and its author is then told that there is no room.
The write stays, and is lost if the rule is removed (`followed-is-not-withdrawn.patch`). The shares did fail when groups were very unequal, which was [space-3](space-3-unequal-groups-outgrew-an-absent-node.md).
