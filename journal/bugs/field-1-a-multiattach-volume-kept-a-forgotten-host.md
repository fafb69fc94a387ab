# field-1, leads-9: a multiattach volume kept a forgotten host

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** A hung host was freed by a reset of the volume's state. It woke, and overwrote its successor.

**Cause.** Only the branch for volumes without multiattach cut off the hosts that Cinder had forgotten.

**Fix.** Every attachment first cuts off each host that no record accounts for. See [the driver's redesign](../cinder-records.md).

**Test.** `known_issues/field/multiattach-keeps-a-forgotten-host.py`, under Cinder's own services, which failed at 62589170.
