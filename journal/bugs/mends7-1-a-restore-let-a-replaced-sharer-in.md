# mends7-1: A restore let a replaced sharer in

**Found by** [an attempt to break the fixes of restores](../checks/mends7.md).

**How it showed.** A shared volume's lost client overwrote its successor on another gateway after a restore, in 3 runs of 3.

**Cause.** The register guessed who had been replaced, from what its own gateway had seen.

**Fix.** The nodes [list each replacement](../register.md). After a restore, a newcomer's write also replaces the clients of gateways that have yet to speak.

**Test.** `a-restore-lets-a-replaced-sharer-in.py`, in both its cases. Each showed the bug before the fix.
