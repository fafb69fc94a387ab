# own-5: a pass stayed good when its gateway could no longer have opened the volume

This is the rest of own-5, after [the liars](own-5-liars-stopped-the-monitors.md) and [the snapshots](trust-6-a-pass-altered-snapshots.md).

**How it showed.** A gateway that had closed a volume wrote to it with its old pass while another had it open. One that had once opened a snapshot, or a clone of it, went on reading that after the grant was withdrawn.

**Cause.** The map barred a lane only from a volume that was no longer granted to it. And a pass for a snapshot's layers did not say what had been opened to get it, so it could not be barred without barring honest clones.

**Fix.** Every stack names the snapshot, clone or flattening that was opened, and the pass covers that. The monitors note who has been given a pass for each. When one of those gateways could no longer open it for the asking,
the map lists the gateways whose passes are still good (`state/passes.rs`). That is when another has the volume to itself, sharing ends, the grant is withdrawn, or the thing is deleted. An honest request never meets an older list,
since it names the epoch of its grant. A node refuses from the moment that it has the map, and the new holder's first request makes it get that.

A list of barred lanes was not kept, because it would grow with every migration until the gateway restarted. This one has at most an entry for each volume or snapshot.

**Tests.** In the simulator's `liars`: `a_snapshot_s_pass_ends_with_its_grant_too` and `a_pass_ends_when_another_gateway_opens_the_volume`, which were the reproducers and were expected to fail;
`a_pass_ends_when_the_volume_is_no_longer_shared…`; and `the_pass_for_a_parent_ends_with_the_clone_or_its_grant`.

**Cost.** A volume that moves from one running gateway to another begins an epoch, or two in a live migration, and then takes a few bytes of the map. The map, the stack and the monitors' state have changed.

**Attacked.** By reading only: the lists were followed through reloads, migrations, the end of sharing, deleted parents and restores. No way was found to refuse an honest gateway or to keep a pass.
A gateway that is flattening a clone keeps that pass until it has finished, even if the clone's grant is withdrawn meanwhile.
