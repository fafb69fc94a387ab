# mends10-1: A second restore let a replaced sharer in

**Found by** [an attempt to break the fix of mends7-1](../checks/mends10.md).

**How it showed.** A sharer that was lost in one restore's stop, and replaced afterwards, overwrote its successor after a second restore.

**Cause.** One mark said that a newcomer had replaced the clients of gateways that had yet to speak. Each restore dropped it, since it would have shut out the clients that had come since.

**Fix.** The mark names its restore, and applies only to clients that are older than that.

**Test.** `a-second-restore-lets-a-replaced-sharer-in.py`, which showed the bug before the fix.
