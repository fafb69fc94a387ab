# core2-3: a clone's trims of what nobody had written filled the cluster

**Found by** the independent check of the core at 26b0c632.

**How it showed.** A clone of 16 MiB trimmed 1,024 blocks that it had never written, and grew to 197 MiB.

**Cause.** The gateway had found that the parent had nothing there. The primary heeded that only if the clone had no layer of the chunk, and otherwise masked the blocks, which takes a segment.

**Fix.** Such a trim leaves out the parts of segments that the clone does not have, as [a volume's does](path-2-trims-took-space.md).

**Tests.** `thin::a_clones_trim_of_what_nobody_has_written_takes_nothing`, in the simulator, failed before the fix.
