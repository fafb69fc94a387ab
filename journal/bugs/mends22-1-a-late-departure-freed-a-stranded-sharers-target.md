# mends22-1: a late departure freed a stranded sharer's target

**Found by** [an attempt to break](../checks/mends22.md) the fixes for sharers, under real libvirt. It broke N24 and N25.

**How it showed.** A failed migration left its target running on a shared volume. The source wrote and migrated elsewhere, and the domain was destroyed there before the departure had been reported.
The stranded instance then began to migrate. The late departure freed that migration's target, which overwrote the source's block.

**Cause.** A departure names no target, and frees the latest. The fix of [mends15-5](mends15-5-a-stranded-sharer-takes-its-sources-departure.md) counted the source's own target only until that had ended.

**Fix.** A target awaits a confirmation if it arrives beside an instance that awaits one and may still run. Every arrival puts the domain's other held instances in that state, and so does a restore.
So the first migration after a failed one still needs no command. `status` says why a later one waits.

**What we did not do.** The monitors could note that the source has had a target which has ended. That would spare some confirmations, but a restore would forget it.

**Tests.** `a_late_departure_frees_no_target_that_may_be_a_stranded_ones`, and `a_migration_needs_no_confirmation_once_the_stranded_targets_have_ended` for the rightful case.
`leads/a-late-departure-frees-a-stranded-sharers-target.py` depends on timing, and is run by hand.

**Cost.** While a stranded instance is left running, or is lost and not forgotten, its domain's second and later migrations need `volume confirm`. After a restore or a confirmation, so does the first.

**What is left** is [mends22-4](mends22-4-a-late-departure-frees-the-next-migrations-target.md).
