# busy-4: the third copy delays the second

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P10. It takes two deaths, and a group whose copying outlasts `rebuild-after`. One of 76 GB at 100 MiB/s would outlast the default.

**How it showed.** The cluster was lightly loaded, with disks of 40 MiB/s, a group of 768 MiB, and `rebuild-after` at 2 s. The group got three learners at once: its substitute and both new homes.
The survivor read 2.1 GiB, and **a write waited 78 and 75 s**, in 2 runs of 2. With `rebuild-after` out of the way it read 774 MiB, and the write waited 31 s.

**Cause.** `choose_learners` names every new home, and keeps the substitute beside them (`monitor/src/state/plan.rs:289-303`). Urgency belongs to the group and not to the learner (`node/src/group/repair/drive.rs:76-77`), so all share the one source equally.

**A fix to try.** While a group takes no writes, feed only the learner that is furthest on.

    ./the-third-copy-delays-the-second.py
