# field-2: a retype turned encrypted zeroes into noise

**Found by** the independent check of the Cinder driver and imports at 62589170.

**How it showed.** After a retyping between two LUKS types, every MiB of zeroes that had been written read as noise.

**Cause.** The driver reported `sparse_copy_volume`, so Cinder skipped zeroes even when it copied into a dm-crypt mapping.

**Fix.** It no longer reports that. We did not report it only while no encrypted type exists, since Cinder keeps the answer for a while.

**Test.** `known_issues/field/retype-turns-encrypted-zeroes-into-noise.py`, under Cinder's own services, which failed at 62589170.

**Cost.** Cinder writes the whole of a volume that it copies into Ballast. The time and space were not measured.
