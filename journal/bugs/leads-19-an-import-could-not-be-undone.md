# leads-19: after 4,095 rollbacks, an import that was cut short could not be undone

**Found by** the independent check of earlier leads at 62589170.

**How it showed.** The volume stayed closed, and the rollback that would have opened it was refused.

**Cause.** An import began without checking that one more rollback was allowed.

**Fix.** The leader refuses such an import before it writes anything. A volume that release 0.3 has left in that state must still be replaced by a clone of its snapshot.

**Test.** `an_import_that_could_not_be_undone_is_refused`.
