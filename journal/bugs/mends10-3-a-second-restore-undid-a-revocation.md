# mends10-3: a second restore undid a person's revocation

**Found** by the independent check of the fix for [k-70](k-70-a-revocation-left-descendants.md).

**How it showed.** An admin whom a restore had forgotten was revoked by name. After the same backup was restored again, he deleted a volume, in 2 runs of 2.

**Cause.** The order revoked no serial number, so the nodes kept no trace of it.

**Fix.** That of [mends10-2](mends10-2-a-restore-locked-out-a-renewed-person.md): the order now revokes one.

**Test.** `a-second-restore-undoes-a-persons-revocation.py`, which failed before.
