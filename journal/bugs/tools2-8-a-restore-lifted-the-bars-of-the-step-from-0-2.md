# tools2-8: A restore lifted the bars of the step from 0.2

**Found by** [the second check of the operator's tools](../checks/tools2.md).

**How it showed.** A VM that had been replaced under release 0.2 was refused after `upgrade finish`. After a restore from an older backup it overwrote its successor's block, in 3 runs of 3.

**Cause.** Only the monitors knew which volumes had changed hands in format 7.

**Fix.** The step into format 9 lists each such volume for the nodes, as barred on every gateway but its last.

**Test.** `a-restore-from-0.2-lifts-the-bars-of-the-step.py`, which showed the bug before the fix.
