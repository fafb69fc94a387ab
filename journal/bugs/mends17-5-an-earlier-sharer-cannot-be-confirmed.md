# mends17-5: an earlier sharer cannot be confirmed

**This bug is open.** [An attempt to break a fix](../checks/mends17.md) found it, and gives its cause and a fix to try. None has been tried yet.

Since the fix of fronts3-1, a domain's earlier instance waits once a later one has run. `status` advises `volume confirm`, which frees only the latest. Freeing the earlier one would be wrong if the later has written, so it may be the advice that must change.

**Test.** `leads/an-earlier-sharer-cannot-be-confirmed.py` is expected to fail.
