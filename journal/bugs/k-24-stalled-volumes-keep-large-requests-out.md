# k-24: stalled volumes keep large requests out

**Found by** the project's own pages, and shown by the recorded check of 62589170.

**How it showed.** A read of 32 MiB from groups that were well got no answer in 35 s.

**Cause.** Other volumes' large writes, which waited for a stalled group, held the gateway's pool of memory.

**Fix.** **None: this bug is open.** The idea is to stream each large request through its volume's own 1 MiB. Its script passed once at 2749e149, though no fix was aimed at it, and that was not traced. The same is so of leads-31.

**Test.** `known_issues/record/stalled-volumes-keep-large-reads-out.py`, which only reports.
