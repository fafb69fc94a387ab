# mends3-3, mends3-4: the wrong record was taken to leave

**Found by** an independent attempt to break the fixes of the hook, the driver and the keys.

**How it showed.** Deleting an instance's newer, spare record cut off the running instance, which the fix of field-3 had caused. And a leftover record still defeated a forced detach, so the old host overwrote its successor.

**Cause.** That fix took every older record for a leftover, and took an operator's connector to mean the oldest record.

**Fix.** An instance's other records on a host go only if it has a later one elsewhere, or a pending one. A connector that no record has means the host's only instance.

**Test.** `deleting-a-newer-record-cuts-off-its-instance.py` and `a-leftover-record-defeats-a-forced-detach.py`, in `known_issues/field`. Both failed before.
