# fronts3-8: an NVMe host that had read made the next one read-only

**Found by** the third independent check of clients and connectors (fronts3).

**How it showed.** A host read a bare name beside an attachment, and stayed. After the detach, a new host's write was refused.

**Cause.** The lane did not know whose a new queue was, so any host that could only read made it a reader.

**Fix.** The front end names each queue's host.

**Test.** `field/a-reading-host-makes-the-next-read-only.py`, which failed in that check.
