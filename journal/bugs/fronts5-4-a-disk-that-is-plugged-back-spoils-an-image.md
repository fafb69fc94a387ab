# fronts5-4: a disk that is plugged back spoils a saved image

**This bug is open.** [A check of the clients and connectors](../checks/fronts5.md) found it.

**How it shows.** A domain's private volume is unplugged, detached and plugged in again. The domain's next saved image is refused, with advice to boot it afresh.

**Cause.** The domain's `.held` note outlives the operator's detach. So the save says that it had an attachment, and the monitors take it for a replaced VM's.

**A fix to try.** Drop that note when the domain connects anew to a volume to which it has no attachment, and is let write. None has been tried.

**Test.** `leads/a-disk-that-is-plugged-back-spoils-a-saved-image.py` is expected to fail.
