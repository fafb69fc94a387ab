# fronts3-1: a replaced sharer returned before its successor wrote

**Found by** the third independent check of clients and connectors (fronts3).

**How it showed.** A domain was started elsewhere while its gateway was paused. The gateway woke before the successor had written their shared volume, and the old instance later overwrote the successor's block.

**Cause.** Only a newcomer's write replaced a sharer, and only while that was lost.

**Fix.** When a domain's latest instance connects to a shared volume, its other instances' [own doors](../own-doors.md) shut. The start itself does not do that, since one that is refused must stop nobody.

**Test.** `leads/a-replaced-sharer-returns-before-its-successor-writes.py`, which failed in that check.

**Cost.** If a domain is started twice by mistake, the first one's writes wait until the second has been destroyed and the first confirmed.
