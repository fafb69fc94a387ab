# seeds4-2: a source that has written frees its stranded target

**This bug is open.** Seed 563810020386 found it on the code of 3d5ed7a4, as one of 500 with VMs and snapshots. It has not been played on real processes.

**How it showed.** In a migration by hand, both sides ran. The source wrote, and then closed the volume. The target's write was then let in, with no detach or confirmation.

**Cause.** It is not traced. A close should free a target only if the source has written nothing since that was attached. Several cuts had just been mended, so the source's gateway may have heard of the target late.

**A fix to try.** Let no close free a target. seeds4-1b came from the same rule.

**Test.** It has none that is expected to fail. The next change of the detector redrew the seed, which then no longer showed it, with nothing mended. Replay it on that commit.
