# fronts3-9: a neighbour's migration shuts an idle sharer out

**This bug is open.** The independent check fronts3 found it.

**How it shows.** Two domains share a volume, and their gateway restarts. One migrates and writes before the other has reconnected, and that is then refused.

**Cause.** A migration's target counts as a newcomer, and so as the successor of every lost client.

**Fix to try.** Let it replace only those whom its source would have.

**Test.** `leads/a-neighbours-migration-shuts-an-idle-sharer-out.py` is expected to fail.

An untested draft of a fix is in the history as 32a2c0af. It is not applied.
