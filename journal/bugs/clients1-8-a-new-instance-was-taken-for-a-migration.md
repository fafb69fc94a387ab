# clients1-8: a new instance was taken for a migration

**Found by** an independent check of the clients and connectors at 62589170.

**How it showed.** After a reset of the state alone, another instance was attached. Its writes waited, while the old host went on writing.

**Cause.** The driver assumed that Cinder lets only one instance have records of a volume without multiattach.

**Fix.** It checks that, and otherwise refuses and says to delete the leftover attachment.

**Test.** `known_issues/field/a-new-instance-is-taken-for-a-migration.py`, under Cinder's own services, which failed at 62589170.
