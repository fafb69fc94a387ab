# leads-31: a snapshot that ended a dead holder failed, and blamed a stalled group

**Found by** the independent check of untried leads at 62589170.

**How it showed.** A snapshot that was ordered about 3 s after a shared volume's gateway had been killed failed, though no group was stalled.

**Cause.** Its wait ran out between the holder's end and the nodes' hearing of that.

**Fix.** The nodes get a second after the last holder has gone, within the order's 6.5 s. If even that runs out, the message blames the gateway.

**Test.** The script `a-snapshot-blames-a-stall-that-does-not-exist.py`.

**Cost.** In that case a shared volume's writes can pause for 3 s, not 2.
