# mends15-6: a restore frees a stranded sharer

**This bug is open.** The independent check mends15 found it.

**How it shows.** The monitors are restored from a backup that is older than a failed migration, and its target's waiting write lands on the source's.

**Cause.** Only the monitors know that a sharer is held.

**Fix to try.** List each hold and release for the nodes, as attachments are.

**Test.** `leads/a-restore-frees-a-stranded-sharer.py` is expected to fail.
