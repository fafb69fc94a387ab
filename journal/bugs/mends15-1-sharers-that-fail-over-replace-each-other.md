# mends15-1: sharers that fail over replace each other

**This bug is open.** The independent check mends15 found it.

**How it shows.** Two machines lose one gateway and go on to another. The first one's write has the second refused there.

**Cause.** The first counts as a newcomer. Since the second fix of mends11-3, which ended a loss of data, every gateway refuses whom it replaces.

**Fix to try.** Count no address as new that another gateway has lost.

**Test.** `leads/sharers-that-fail-over-replace-each-other.py` is expected to fail.
