# mends23-2: a restore hides an idle stranded sharer

**Found by** [an attempt to break](../checks/mends23.md) the fix of [mends22-1](mends22-1-a-late-departure-freed-a-stranded-sharers-target.md), under real libvirt. It broke N24, and is older than that fix.

**How it shows.** A failed migration left its target running on a shared volume, over NBD. The monitors were restored from an earlier backup. The stranded guest was idle, so its QEMU did not connect again.
The source began to migrate, and then so did the stranded instance, which should have been refused. The source's departure freed the stranded instance's target, which overwrote a confirmed block. The rightful target waited.

That showed in 2 of 2 runs, and in one of d91fd54d. The second migration was refused after a restart with no restore, with a backup from after the failed migration, and on vhost-user-blk, where QEMU reconnects by itself.
The stranded guest must make a request during its migration. Otherwise that migration failed at its end.

**Cause.** `recall_sharers` brings the hold back, but the restore has forgotten that the instance's client was present or lost. So `may_still_run` takes it to have gone, and neither `check_sharers_arrival` nor `target_awaits` counts it.

**Fix.** A restore marks each instance that is held. That counts as running until it ends, its host reboots or `volume forget-guests` is run.

**What we did not do.** The restore could note an unknown lost client on that gateway. But the next change of the volume that raises bars would then shut out the gateway's other clients too.
Nor does it mark instances that are not held. The nodes do not hear of their ends, so one that had long gone would stall its domain's migrations.
If such an instance is unknown to the backup, is idle, and is held only after the restore, the monitors may still take it to have gone. That is from reading, and was not run.

**Tests.** `a_restore_does_not_take_an_idle_stranded_target_to_have_gone`, which failed before, and `it_hinders_no_neighbour_and_no_migration_once_it_has_ended_or_is_forgotten` for the rightful cases.
`leads/a-restore-hides-an-idle-stranded-sharer.py` is run by hand. [An independent check](../checks/mends24.md) found a loss that the fix leaves, [mends24-1](mends24-1-a-forgotten-idle-sharer-takes-its-successors-departure.md), and a wait that it brings, [mends24-2](mends24-2-a-restore-misses-a-stranded-sharers-reboot.md).

**Cost.** An instance has one more field in format 9. The nodes do not hear that a held instance has been forgotten, so after a restore its domain's migrations need `volume confirm` until `volume forget-guests` is run again.
