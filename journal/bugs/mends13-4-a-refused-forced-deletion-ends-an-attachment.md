# mends13-4: A refused forced deletion ends an attachment

**Found by** [an attempt to break the fixes of copies and sharers](../checks/mends13.md).

**How it showed.** `volume delete --force` and `snapshot rollback --force` were refused, but had ended the VM's attachment, in 6 runs of 6.

**Cause.** It is what is left of leads-24. The check before the detach does not see another client on the VM's own gateway.

**Fix.** In format 9 those commands detach with the order `vacate`, which the monitors refuse while the bare name has a client with no attachment. One that comes between the two orders can still have the second refused, and the command then says what it has done.

**Test.** `a-delete-refused-for-a-neighbour-ends-the-attachment.py`, which failed before the fix.
