# field-6: a detach cut off the neighbour

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** A detach that was sent twice, or by Cinder's older calls, took a multiattach volume from another instance on that host.

**Cause.** A host's only record was taken for the one that was leaving.

**Fix.** The driver knows which record is leaving, and a repeat matches none. See [the driver's redesign](../cinder-records.md).

**Test.** `known_issues/field/a-repeated-detach-cuts-off-the-neighbour.py`, under Cinder's own services, which failed at 62589170. So did `an-older-style-detach-cuts-off-the-neighbour.py`. `life.py` repeats a detach with no race.
