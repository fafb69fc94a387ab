# mends10-2: a restore locked out a person who had renewed

**Found** by the independent check of the fix for [k-70](k-70-a-revocation-left-descendants.md), which had caused it.

**How it showed.** A person had been revoked by name and given another credential, and renewed that after the backup. After the restore it was called revoked.

**Cause.** Once a name had been revoked, the leader refused its every certificate that was on no record, for ever.

**Fix.** A person's certificate now bears a generation, and a revocation by name ends the present one by revoking a serial number that stands for it. To compare dates, as the check proposed, would have let a wrong clock admit a revoked admin.

**Test.** `a-restore-locks-out-a-renewed-person.py`, which failed before.

**Cost.** Each such revocation adds one number to the map, and one question to each later signature for that name.
