# mends18-4: after a restore, an earlier sharer cannot be confirmed

**This bug is open.** The [independent check mends18](../checks/mends18.md) found it. No fix has been tried.

**How it shows.** As [mends17-5](mends17-5-an-earlier-sharer-cannot-be-confirmed.md), if the monitors are restored before the confirmation.

**Cause.** The nodes do not hear why an instance is held. So a restore treats each as a stranded target, which a confirmation frees only if it is the latest.

**Fix to try.** List each change of that reason for the nodes too.

**Test.** `leads/a-restore-keeps-an-earlier-sharer-from-being-confirmed.py` is expected to fail.
