# mends4-3: a closed source did not free its target

**Found by** the independent check [mends4](../checks/mends4.md).

**How it showed.** A source with the bare name had only read, and closed the volume. Its target's write waited.

**Cause.** Only a write told a bare source from a reader.

**Fix.** A client counts as the source if it was there when the target was attached, and none has been lost since. A gateway of release 0.3 that serves both ends has no way to report a close, so there the source's detach frees the target, as the documented steps have it.

**Test.** `a_source_with_the_bare_name_that_has_only_read_frees_its_target_by_closing`.
