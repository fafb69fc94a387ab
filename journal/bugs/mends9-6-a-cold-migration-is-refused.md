# mends9-6: a cold migration is refused while a neighbour migrates

**Found by** an independent attempt on the fixes of [mends3-5](mends3-5-a-neighbours-leftover-record-defeats-an-evacuation.md), whose price it is.

**How it shows.** Cinder refuses the detach, and says to wait for the neighbour's migration.

**Cause.** The calls and records are just those of an evacuation beside a leftover record. Only the records' ages could differ, and an age must not allow a write.

**Fix.** The driver [asks Nova](mends3-5-a-neighbours-leftover-record-defeats-an-evacuation.md), and no longer guesses from the records.

**Test.** `field/a-cold-migration-fails-while-a-neighbour-migrates.py`, which failed before the fix. It now has a stand-in for Nova's list of migrations.
