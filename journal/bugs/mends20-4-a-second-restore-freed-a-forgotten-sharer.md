# mends20-4: a second restore freed a forgotten sharer

**Found by** [an attempt to break](../checks/mends20.md) the fix of [mends18-2](mends18-2-a-forgotten-sharer-was-never-held.md).

**How it showed.** The monitors were backed up and restored once more after the successor's start. The old instance then returned, and overwrote the successor's block.

**Cause.** Each restore forgot which instances had been started since an earlier one, because a still later instance might be the rightful one.

**Fix.** That is forgotten only of an instance that is held. The monitors cannot tell whether an unknown instance is older or newer than the backup, so it waits.

**Tests.** `and_a_second_restore_does_not_free_it`, and `leads/a-second-restore-frees-a-forgotten-sharer.py`.

**Cost.** After a second restore, a sharing domain that has moved since the backup can need `volume confirm`. That is listed with mends20-3.
