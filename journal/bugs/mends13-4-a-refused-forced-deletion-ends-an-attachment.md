# mends13-4: A refused forced deletion ends an attachment

**Found by** [an attempt to break the fixes of copies and sharers](../checks/mends13.md).

**How it showed.** `volume delete --force` and `snapshot rollback --force` were refused, but had ended the VM's attachment, in 6 runs of 6.

**Cause.** It is what is left of leads-24. The check before the detach does not see another client on the VM's own gateway.

**Fix.** None has been tried. **This bug is open.**

**Test.** `a-delete-refused-for-a-neighbour-ends-the-attachment.py` is expected to fail.
