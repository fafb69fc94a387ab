# fronts3-5b: a sharer's target wrote at once under Cinder

**Found by** [the third check of the clients](../checks/fronts3.md), as what the fix of [fronts3-5](fronts3-5-a-migrations-target-wrote-a-multiattach-volume-at.md) had left.

**How it showed.** One of a multiattach volume's instances was in a migration that failed with both sides running, and both wrote.

**Cause.** Every attachment of a shared volume could write, and sharing a volume freed a target that it already had.

**Fix.** Format 9 has an attachment that waits until it is confirmed, whoever else is detached. The driver gives that to a host whose new instance is still on another, and to a standing target before it shares the volume.
It confirms a host once Cinder's records show an instance that is there alone. That also covers a source whose host stays attached for its neighbours.
To make `--migrating` itself wait on a shared volume was not built: no detach shows which sharer was the source, so every script that migrates one would have needed another command.

**Tests.** `a_waiting_target_of_a_shared_volume_is_freed_only_by_its_confirmation`, and `field/a-failed-migrations-target-writes-a-multiattach-volume.py` with `several` and with `several later`. `field/a-sharer-writes-once-it-has-migrated.py` has the rightful cases.

**Cost.** A sharer's writes now wait on its target until Nova has disconnected the source, as a private volume's do. If that call of Nova's is lost, they wait for the `volume confirm` that `status` names, or until the leftover record is deleted.
The scripts of field-3, mends3-4 and mends3-5 had prepared their cases with a target's write beside its source, which is this bug. They now give that command first, and check what they did before. Format 9 has another role and another mode of attaching.

**The rest** was fronts3-5c. If another instance has the volume on the target's host, both write through one connection of that host's kernel, and no gateway can hold one back without the other.
The driver now refuses whichever of the two comes second, unless `ballast_trust_migrations` is on. That script shows it with `several beside`, and with `several beside later`.

The first plan refused only the migration. But an instance that attaches beside a waiting target frees it too. The other way was to stop the sound instance's writes for as long as the migration lasts, and it was not built.
Cinder does not say which pending record a call is for, so a reservation that is left over can have a rightful attachment refused.
