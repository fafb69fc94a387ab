# tools2-3: A restore gave a reader another snapshot

**Found by** [the second check of the operator's tools](../checks/tools2.md).

**How it showed.** A client read half of a snapshot, and reconnected after a restore. The name had been taken again, and it read on with no error, in 3 runs of 3.

**Cause.** A restore doubts the names of volumes only.

**Fix.** [The same register](../register.md) says which snapshot each lost reader had.

**Test.** `a-restore-gives-a-reader-another-snapshot.py`, in both its cases. Each showed the bug before the fix.

## tools2-3b: the register ended with `/dev/shm`

Clients on other machines outlive a reboot, and local ones outlive a container. The register now has a copy on disk, from which it is made again.

The work on that found a second hole: the register dropped the identity of every client on TCP. So one that was lost in a restore's stop and replaced afterwards overwrote its successor, even with the register whole. It now keeps them.

**Tests.** The same script with `forgetful`, and `a-restore-lets-a-replaced-process-in.py later tcp forgetful`. Both failed before.

**Cost.** A client from another machine waits for one small durable write as it opens a bare name, for at most a second. That was not timed.
