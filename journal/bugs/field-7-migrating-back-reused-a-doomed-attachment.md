# field-7: migrating back reused a doomed attachment

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** After a lost detach, an instance migrated back to its first host, and could never write again.

**Cause.** That host was given its old attachment, which the first migration then ended.

**Fix.** The attachment is refused until the leftover record is deleted. We did not detach the host and attach it again, since the same records are left by a migration that failed, where that would hand the volume to a dead target.

**Test.** `known_issues/field/migrating-back-reuses-a-doomed-attachment.py`, under Cinder's own services, which failed at 62589170.

**Cost.** Such a migration needs an operator.
