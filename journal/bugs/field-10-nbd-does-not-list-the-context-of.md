# field-10: NBD did not list the context of changes

**Found by** the independent check of clients in the field at 62589170.

**How it showed.** `nbdinfo` listed only `base:allocation` for a snapshot, though `ballast:changed:NAME` could be chosen.

**Cause.** That context was given only to a query that named it in full.

**Fix.** A snapshot lists `ballast:changed:` for no query, for `ballast:` and for that name itself.

**Test.** `field/nbd-does-not-list-the-context-of-changes.py`, which failed before the fix.
