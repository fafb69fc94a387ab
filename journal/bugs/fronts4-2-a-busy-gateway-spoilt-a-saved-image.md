# fronts4-2: a busy or reloaded gateway spoilt a saved image

**Found by** [the fourth check of the clients](../checks/fronts4.md), under real libvirt.

**How it showed.** A domain with a shared disk was saved while its gateway was busy with a neighbour's start, or was reloading. Its latest image was refused.

**Cause.** The gateway found the hook's note before it had read the hook's order, and so reported the save as late, though the hook still waited.

**Fix.** The hook holds a lock on a file from before it leaves its note until it stops waiting. A save is late just if that is not held, whichever way the gateway comes to the note.
So a later hook that waits no longer makes an earlier save seem timely either. A process id would not do, since a gateway in a container cannot see it.

**Test.** `leads/a-busy-gateway-spoils-a-saved-image.py`.

**Cost.** If the hook cannot make that file, as on a full file system, the save counts as late.
