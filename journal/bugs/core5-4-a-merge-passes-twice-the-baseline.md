# core5-4: a merge takes bystanders' p99 past twice its baseline

**This bug is open.** [An independent check of the core](../checks/core5.md) found it. Release 0.3 has it too. It breaks P95.

**How it shows.** Six disks did 500 operations a second each, and added 2 ms to each. Tenants ran at half of the peak. Another volume's snapshot of 128 MiB was deleted, all of which had been overwritten.
Over the next 15 s the tenants' p99 went from 47 to 201 ms, from 67 to 212 ms and from 40 to 179 ms. Their median rose about as much. With no deletion p99 went from 50 to 38 ms, and under release 0.3 from 45 to 189 ms.
The machine was shared with other work.

**Cause.** It has not been traced. By reading, a move is charged only to its primary's brake (`node/src/group/primary/reclaim.rs`), though all three members write it as ordinary entries.

**What was tried.** Nothing.

**Test.** `busy/a-merge-passes-twice-the-baseline.py` reports it.
