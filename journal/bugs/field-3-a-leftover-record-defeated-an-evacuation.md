# field-3: a leftover record defeated an evacuation

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** An evacuated host woke and overwrote its successor, on a multiattach volume.

**Cause.** Two records of one instance on that host were counted as two instances.

**Fix.** The driver knows which record is leaving, and that instance's older records on the host go with it. See [the driver's redesign](../cinder-records.md).

**Test.** `known_issues/field/a-leftover-record-defeats-an-evacuation.py`, under Cinder's own services, which failed at 62589170.
