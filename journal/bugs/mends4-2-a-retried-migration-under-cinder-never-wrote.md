# mends4-2: a retried migration under Cinder never wrote

**Found by** [an independent attempt to break the hand-over](../checks/mends4.md).

**How it showed.** A failed migration had left its target's record. After the next one, the guest's writes waited for an operator.

**Cause.** A source's detach frees a target only if it is the only one, and the driver had admitted a second.

**Fix.** The driver refuses a migration while two hosts have records, as for field-7.

**Test.** `known_issues/leads/a-retried-cinder-migration-never-writes.py`, which failed before.
