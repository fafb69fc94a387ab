# tools2-2: A restore let a replaced VM in

**Found by** [the second check of the operator's tools](../checks/tools2.md).

**How it showed.** A process had been replaced on its gateway, before a restore of the monitors or just after it. It was then let in, and overwrote its successor's data, in 3 runs of 3.

**Cause.** Only the monitors knew of lost clients. A restore bars the other gateways from a name once one has written, but on that one it knew nobody to refuse.

**Fix.** [Each gateway keeps a register](../register.md) of its clients, and tells restored monitors of it.

**Test.** `a-restore-lets-a-replaced-process-in.py`, in both its cases. Each showed the bug before the fix.
