# core2-6: a last copy that read nothing for 20 s was exchanged for empty ones

**Found by** the independent check of the core at 26b0c632.

**How it showed.** Two members returned blank while the third's reads failed. Afterwards its sound blocks gave EIO.

**Cause.** The catch-ups marked every block as damaged, though their source had said that it could read nothing. Since [disks-3](disks-3-a-blind-disk-was-healthy.md) that source is then dropped, and misses writes.

**Fix.** A catch-up waits for a member that can read nothing, as it does for one that is down.

**Tests.** `damage::a_last_copy_that_reads_nothing_…`, in the simulator, failed before the fix.

**Cost.** The group takes no writes until that disk reads again, or is declared lost.
