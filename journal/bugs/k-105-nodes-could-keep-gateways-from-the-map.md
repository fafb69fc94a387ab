# k-105: three nodes could keep every gateway from its map

**Found** by reading, in the thirteenth [check of the promises](../promise-check.md). It was never shown on a real fleet.

**Cause.** The leader served any waiting node before any gateway, and a node that has been served can ask again at once.

**Fix.** While a gateway waits, it gets every fourth turn. Each process waits in its line only once, so a liar gets no more than an honest node does. A charge for the map's bytes would only have raised the number of liars needed.

**Test.** `nodes_that_keep_asking…` in `leader/transfers.rs`, which was written with the fix.

**Cost.** In a cold start, the last node may wait a third longer for its map. That was not measured.
