# fronts3-9: a neighbour's migration shut an idle sharer out

**Found by** the third independent check of clients and connectors (fronts3).

**How it showed.** Two domains shared a volume, and their gateway restarted. One migrated and wrote while the other had yet to reconnect, and that was then refused.

**Cause.** A migration's target counted as a newcomer, and so as the successor of every lost client.

**Fix.** It replaces only those whom its source would have.

**Test.** `leads/a-neighbours-migration-shuts-an-idle-sharer-out.py`, which failed in that check.
