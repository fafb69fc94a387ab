# mends23-2: a restore hides an idle stranded sharer

**Found by** [an attempt to break](../checks/mends23.md) the fix of [mends22-1](mends22-1-a-late-departure-freed-a-stranded-sharers-target.md), under real libvirt. It breaks N24, and is open. It is older than that fix.

**How it shows.** A failed migration left its target running on a shared volume, over NBD. The monitors were restored from an earlier backup. The stranded guest was idle, so its QEMU did not connect again.
The source began to migrate, and then so did the stranded instance, which should have been refused. The source's departure freed the stranded instance's target, which overwrote a confirmed block. The rightful target waited.

That showed in 2 of 2 runs, and in one of d91fd54d. The second migration was refused after a restart with no restore, with a backup from after the failed migration, and on vhost-user-blk, where QEMU reconnects by itself.
The stranded guest must make a request during its migration. Otherwise that migration failed at its end.

**Cause.** `recall_sharers` brings the hold back, but the restore has forgotten that the instance's client was present or lost. So `may_still_run` takes it to have gone, and neither `check_sharers_arrival` nor `target_awaits` counts it.

**A fix to try.** Count an instance that a restore has recalled as lost, until it ends, its host reboots or `volume forget-guests` is run. Nothing has been tried.

**Test.** `leads/a-restore-hides-an-idle-stranded-sharer.py`.
