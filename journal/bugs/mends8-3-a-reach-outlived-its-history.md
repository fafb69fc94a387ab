# mends8-3: a marker kept a history that had been given up

**Found by** the independent check of the fixes that had just landed (mends8).

**How it showed.** A whole cluster was put back to a copy from before a split. Much later one node got a blank disk, and 77 of 128 groups asked for a salvage. The [reaches](../reaches.md) had caused it.

**Cause.** Nothing overwrote the reaches of the groups that had split off.

**Fix.** A node that has recorded its start drops all its reaches, and keeps those of its disk instead.

**Tests.** The script `a-marker-keeps-a-history-that-was-given-up.py` failed before the fix.
