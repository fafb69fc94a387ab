# trust-6 and own-5: a pass could alter snapshots, and so other tenants' clones

**How it showed.** A gateway opened a golden image, wrote to it with no stack, and another tenant's clone read those bytes (trust-6). A gateway that had had a
volume open before a snapshot could do the same with its old pass (the second half of own-5).

**Cause.** Every grant carried the plain pass, which writes layer 0. And a pass was good for as long as the gateway's incarnation, since nodes knew nothing of snapshots.

**Fix.** A grant with a view has no plain pass. The map has the highest layer of each volume's latest snapshot, and a primary refuses a write whose stack goes no
higher. A snapshot is published only when every holder has the answers to such writes, so no honest one is refused. A flattening's pass names its export, and ends with it.

**Tests.** `liars::a_grant_with_a_view_has_no_pass…` and `liars::a_pass_does_not_alter_a_snapshot…` in the simulator. The first reproducer,
`turncoat::a_gateway_cannot_alter_a_clone…`, now passes.

**Cost.** The map has a few bytes for each volume that has had a snapshot. Stacks and the map have changed.

**What is left.** A primary refuses the old pass once it has the map that publishes the snapshot, which is within about half a second if it can reach a monitor. Until then a
hostile holder can still alter the snapshot, as it could have altered the volume a moment before. A pass for the volume's present layers still outlives its grant.
