# mends21-1: a confirmation freed the wrong sharer

**Found by** [an attempt to break](../checks/mends21.md) the fix of [mends20-4](mends20-4-a-second-restore-freed-a-forgotten-sharer.md).

**How it showed.** After two restores, a replaced instance of a domain and the rightful one were both held. The `volume confirm` that `status` named freed the replaced one, and its write landed.

**Cause.** The order names a domain and no gateway. The monitors chose by the order in which they had heard of the two, which proves nothing.

**Fix.** The order is refused while it could be for several instances that run. The refusal names their gateways, and says to destroy the others.

**Tests.** `no_confirmation_chooses_between_two_instances_that_restores_forgot`. The check's script expected the first order to free the rightful one. A copy that obeys the refusal passed, and the replaced instance's write never landed. No independent check has tried this fix.

**Cost.** The rightful instance waits until the other has been destroyed.
