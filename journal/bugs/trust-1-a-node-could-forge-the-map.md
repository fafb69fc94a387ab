# trust-1: any node's credential could forge the map

**How it showed.** The credential of a node that had been removed sent a delta that deleted a volume. In three seconds every node had freed every copy.

**Cause.** A node was believed about the map whenever a monitor owed an answer, which is so during every round trip.

**Fix.** The monitors sign each epoch with Ed25519 (`wire/src/signature.rs`). The signature covers the delta and the map that it leads to.
The key is in their state, and so in every backup. Its public half is in the map, of which a process takes its first only from a monitor.
News from a node is checked against the signature, and only if that node was asked. The map's large tables are hashed by the page, so signing
costs as much as the step is large. With summaries no two processes agree on roles, so the signature covers only which nodes each group has.
A gateway then takes roles in a whole map only for the sender's own groups.

Waiting longer before believing a node would not have done, since a liar can wait for an election.

**Tests.** `liars::a_node_cannot_forge_a_step_of_the_map` and `…the_whole_map` in the simulator, with every monitor down. The first reproducer is
`turncoat::a_node_is_not_believed_about_the_map…`, on real processes. It passes, and its node is no longer removed first, since that now revokes it.

**Cost.** Each monitor signs once in each epoch, and the simulator's seeds take about 15% longer. Each piece of news and each check-in is about 130 bytes longer. Messages and the monitors' state have changed.
A monitor that is compromised knows the key for good, as it does the key for passes.

**Attacked.** The digest, the paths by which a map is taken, and the numbers after one and two restores were read, and no way in was found.
`keep_foreign_roles` now has a test of its own, with forged roles, an interval from the future and a split. It passed.
