# busy-6: a rebuild keeps the limit of the busy spell in which it began

**This bug is mended in the simulator, and stays open until real processes confirm that.** An independent check of a busy cluster found it. Its paths are under `crates/`.

**Broken promise,** P8. It takes one death. The rebuild of a real node lasts long enough for the load to change.

**How it showed.** The baseline was taken at 20% of the peak. The load was 70% for 16 s, in which a node died, and then 20% again.
In the rebuild's worst 15 s, p99 was **6.4 and 4.0 times** the baseline, in 2 runs of 2, and an earlier trial gave 4.5. It fell back as the rebuild ended. At a steady 20% it was 1.8 times.

**Cause.** While repair is under way, the usual p99 learns nothing except at the floor (`node/src/scheduler/mod.rs:229-254`). So the pace rises until tenants are 1.7 times as slow as in the busy spell.

**Fix.** When a node's load falls by a third, repair drops to its least share until the p99 has been taken afresh (`node/src/scheduler/yardstick.rs`).

**Test.** `a_rebuild_does_not_keep_the_limit_of_a_busy_spell_that_is_over`, whose case went from 2.69 to 1.72 times the baseline. One run of `a-rebuild-keeps-the-busy-hours-limit.py` still gave 3.0, on processors that simulations also filled.
