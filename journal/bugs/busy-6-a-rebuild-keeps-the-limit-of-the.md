# busy-6: a rebuild keeps the limit of the busy spell in which it began

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P8. It takes one death. The rebuild of a real node lasts long enough for the load to change.

**How it showed.** The baseline was taken at 20% of the peak. The load was 70% for 16 s, in which a node died, and then 20% again.
In the rebuild's worst 15 s, p99 was **6.4 and 4.0 times** the baseline, in 2 runs of 2, and an earlier trial gave 4.5. It fell back as the rebuild ended. At a steady 20% it was 1.8 times.

**Cause.** While repair is under way, the usual p99 learns nothing except at the floor (`node/src/scheduler/mod.rs:229-254`). So the pace rises until tenants are 1.7 times as slow as in the busy spell.

**A fix to try.** Let the usual p99 fall during a repair, whenever a batch is quicker than it. Or pause now and then, and measure it again.

    ./a-rebuild-keeps-the-busy-hours-limit.py
