# mends22-3: a restart hides the rightful sharer from a confirmation

**Found by** [an attempt to break](../checks/mends22.md) the fix of [mends21-1](mends21-1-a-confirmation-freed-the-wrong-sharer.md). It breaks N25, and is open.

**How it showed.** After two restores, a replaced instance of a domain and the rightful one were both held. The rightful one's gateway was restarted, and `volume confirm` was repeated meanwhile, though the other instance had not been destroyed.
It was taken just after the gateway's return, and freed the replaced instance, whose write landed. That showed in 3 of 3 runs. It was refused while the gateway was down, and 8 s after its return.

**Cause.** `free_sharer` counts only instances whose clients are present. A gateway's new run makes its clients lost until they have connected again, so the replaced instance seems to be the only one.

**A fix to try.** Count every instance that may still run, as `check_sharers_arrival` does. Nothing has been tried.

**Test.** `leads/a-confirmation-frees-a-replaced-sharer-during-a-restart.py`.
