# field-8: a failed extension spoilt clones and reverts

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** After an extension that failed, clones ended in `error`, and so did a revert that had been carried out.

**Cause.** The volume had grown in Ballast and not in Cinder, and the driver asked for the smaller size.

**Fix.** It leaves alone a volume that is large enough.

**Test.** `known_issues/field/a-failed-extend-spoils-clones-and-reverts.py`, under Cinder's own services, which failed at 62589170.
