# mends15-1: sharers that fail over replace each other

**This bug is open.** The [independent check mends15](../checks/mends15.md) found it.

**How it shows.** Two machines lose one gateway and go on to another. The first one's write has the second refused there.

**Cause.** The first counts as a newcomer. Since the second fix of mends11-3, which ended a loss of data, every gateway refuses whom it replaces.

**No fix is possible without such a loss.** We meant to count no address as new that another gateway has lost, or at least none that was lost in the same moment. But these two histories give the gateways the same bytes from the same addresses:

1. Machines A and B lose their gateway. A's client goes to another and writes. B's client follows.
2. They lose it in a fault that also cuts B off. B's guest is started again on A, goes to the other gateway and writes. The old guest on B follows, with its old cache.

NBD carries no name of a client. So either both last clients are served, and the successor's write is lost in the second history, or both are refused. We refuse, which costs one `volume forget-guests`. Attachments tell the two apart. [mends13-3](mends13-3-a-machine-that-had-returned-is-refused.md) has the same root.

**Test.** `leads/sharers-that-fail-over-replace-each-other.py` is expected to fail.
