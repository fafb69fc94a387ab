# mends7-3: An export mishandled signals

**Found by** [an attempt to break the fixes of restores](../checks/mends7.md).

**How it showed.** An export in a script's background died of a SIGINT that it had been started to ignore. SIGHUP, or SIGTERM while its snapshot was being taken, left that snapshot.

**Cause.** The fix of leads-28 caught ignored signals, left SIGHUP out, and did not wait for the snapshot.

**Fix.** It now catches all three unless they are ignored, and deletes only once the order to take the snapshot has ended.

**Test.** `an-export-mishandles-signals.py`, in its three cases. Each showed the bug before the fix.
