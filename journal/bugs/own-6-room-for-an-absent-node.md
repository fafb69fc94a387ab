# own-6: a node could not catch up with what was written in its absence, and a full member held up a group of two

**A node that was away.** Only acting members were asked for room. So tenants could fill a node's groups beyond its disk while it was away, and it never caught up.
If a second node then died, those groups took no write, not even the trim that would have made room.

Nothing can be done by then, since the data does not fit on two disks and no trim may be acknowledged by one. So it is prevented. Heartbeats carry the size of each group that a
node leads. Before a first write to a group that lacks a home node, the primary asks the leading monitor for a quota (`node/src/quotas.rs`, `monitor/src/leader/quotas.rs`).
When that node would be full, the write gets the ENOSPC that it would have got with the node present, and `status` names the node. Merges of snapshots are exempt, since they free room.

**A group of two.** A write that was sent within a stale allowance could reach a backup that had no room left. The backup was marked stale, could not be dropped, and everything waited behind the entry.
The cure for stalled groups had already made that end, by chance, after 6.6 s in the test. Now the monitor makes the full member the primary at once.
It is a witness, so it keeps its own log, and the entry is withdrawn. No member could have acknowledged it, and its retry gets ENOSPC.

**Tests.** `a_node_can_catch_up_however_much_was_written_in_its_absence` and `a_group_of_two_withdraws_a_write_for_which_its_backup_has_no_room` both fail without their fix. The bug was found by reading, and has no other reproducer.
The first takes the place of a test that was expected to fail. That one required twice as much to be written as the absent node could hold, and the new one requires all that it can hold.
`chunks_that_lack_a_slot…` now drops the quotas, so that its rebuild still runs out of room.

**Cost.** Heartbeats have one more field, and there is one new message. A dead node limits its groups to its own size until they have a new home or it is declared lost.
Near that limit a first write may wait for the monitor, for at most 250 ms, and the first refusal takes 300 ms.

Both fixes had gaps, which [a later page](own-6-room-without-the-monitors.md) takes up: the monitors could be down or far away, and the full member could lose power.

**Attacked.** Simulated clusters with a dead node took floods of first writes while the monitors were killed or paused, the leader died, nodes joined and groups split. No write was refused, and a deletion made room within 130 ms.
The withdrawal ended within 0.3 s when either member, both or the leader was killed at five moments. Two flaws were found and [mended](room2-1-flaws-in-keeping-room.md).
