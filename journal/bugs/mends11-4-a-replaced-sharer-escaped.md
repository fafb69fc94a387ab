# mends11-4: a replaced sharer still escaped by migrating

**Found by** an independent attempt on the fix of [fronts2-9](fronts2-9-a-replaced-sharer-migrated.md).

**How it showed.** A refused domain migrated and overwrote its successor's block, if its disk had been plugged in, or the successor had another UUID.

**Cause.** Its arrival was not recognised, and any departure freed its target.

**Fix.** A departure frees nothing if a client of the volume has been replaced on that gateway since the instance came there.

**Also found.** A held target's write kept every newcomer from opening the volume, since those wait for the other gateways' writes. They no longer wait for one that is still at its door, if its client is alive on a Unix socket. On TCP that was [fronts2-11b](fronts2-11b-a-held-target-kept-newcomers-out.md).

**Test.** `leads/a-replaced-sharer-still-escapes-by-migrating.py`, in both modes, which failed in that attempt.

**Cost.** The next migration of a rightful neighbour on that gateway needed `volume confirm`, until [mends13-2](mends13-2-a-lost-reader-stops-a-migrated-sharer.md) was mended.
