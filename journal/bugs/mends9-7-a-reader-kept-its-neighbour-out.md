# mends9-7: a migrated reader kept its neighbour from starting

**Found by** an independent attempt on the fixes of [fronts2-2](fronts2-2-a-migrated-reader-held-nothing.md).

**How it showed.** Two domains read one private volume, and one migrated. The other could not be started again where it had been.

**Cause.** The migrated one had become the volume's holder.

**Fix.** While a volume has migrated readers and no attachment, a domain that starts to read it stands beside them.

**Test.** `leads/a-migrated-reader-keeps-its-neighbour-from-starting.py`, which failed in that attempt.

**Cost.** A domain's end takes one more round with the monitors for each disk that it only read.
