# mends20-5: a leftover reservation stalled a migrated sharer

**Found by** [an attempt to break](../checks/mends20.md) the fix of [mends20-2](mends20-1-a-sharers-target-waited-for-ever.md), which had brought it.

**How it showed.** An instance had an old reservation of a multiattach volume. After a live migration in which every call succeeded, its writes waited.

**Cause.** The driver took any pending record of an instance for the place to which it was going.

**Fix.** Only its newest record counts so.

**Test.** `field/a-leftover-reservation-stalls-a-migrated-sharer.py`.
