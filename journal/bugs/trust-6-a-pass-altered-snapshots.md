# trust-6 and own-5: a pass could alter snapshots, and so other tenants' clones

**How it showed.** A gateway opened a golden image, wrote to it with no stack, and another tenant's clone read those bytes (trust-6). A gateway that had had a
volume open before a snapshot could do the same with its old pass (the second half of own-5).

**Cause.** Every grant carried the plain pass, which writes layer 0. And a pass was good for as long as the gateway's incarnation, since nodes knew nothing of snapshots.

**Fix.** A grant with a view has no plain pass. The map has the highest layer of each volume's latest snapshot, and a primary refuses a write whose stack goes no
higher. A snapshot is published only when every holder has the answers to such writes, so no honest one is refused. A flattening's pass names its export, and ends with it.
When a volume is no longer granted to a gateway that has had it, the map bars that gateway's lanes from it.
A primary may hear of the snapshot late, so its readers fence each group first, as they do after a takeover.

**Tests.** `liars::a_grant_with_a_view_has_no_pass…` and `liars::a_pass_does_not_alter_a_snapshot…`, with `nor_under_its_readers…` and `a_pass_ends_with_its_grant`, in the simulator. The first reproducer,
`turncoat::a_gateway_cannot_alter_a_clone…`, now passes.

**Cost.** The map has a few bytes for each volume that has had a snapshot. Stacks and the map have changed. A lane's first read of a new snapshot in each group waits for one empty entry.

**What was left** is [mended too](own-5-old-passes-stayed-good.md), and that replaced the barring of lanes.

**Attacked.** Passes were followed, by reading, through a rollback, a deleted snapshot, a restore and a change of lane, and none could alter a snapshot.
