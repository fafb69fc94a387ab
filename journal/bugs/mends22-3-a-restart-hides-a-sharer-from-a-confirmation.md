# mends22-3: a restart hides the rightful sharer from a confirmation

**Found by** [an attempt to break](../checks/mends22.md) the fix of [mends21-1](mends21-1-a-confirmation-freed-the-wrong-sharer.md). It broke N25.

**How it showed.** After two restores, a replaced instance of a domain and the rightful one were both held. The rightful one's gateway was restarted, and `volume confirm` was repeated meanwhile, though the other instance had not been destroyed.
It was taken just after the gateway's return, and freed the replaced instance, whose write landed. That showed in 3 of 3 runs. It was refused while the gateway was down, and 8 s after its return.

**Cause.** `free_sharer` counted only instances whose clients are present. A gateway's new run makes its clients lost until they have connected again, so the replaced instance seemed to be the only one.

**Fix.** The order is refused while it could be for several instances that may still run, which includes those that are lost. The refusal names `volume forget-guests` for those that have gone.

**Tests.** `no_confirmation_chooses_between_two_instances_that_restores_forgot`, which now restarts each gateway, and `leads/a-confirmation-frees-a-replaced-sharer-during-a-restart.py`, which is run by hand.

**Cost.** If the other instance has ended with its gateway's run, the rightful one waits for `volume forget-guests` too.
