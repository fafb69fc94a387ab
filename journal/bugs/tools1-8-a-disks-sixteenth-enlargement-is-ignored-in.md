# tools1-8: a disk's sixteenth enlargement was ignored in silence

**Found by** the independent check of the operator's tools at 62589170.

**How it showed.** The enlargement gave no room, and nothing said so.

**Cause.** A store's root has room for sixteen regions.

**Fix.** The node logs at each start that its store cannot grow again, and what to do.

**Tests.** The script `a-disk-stops-growing-in-silence.py` failed before the fix.
