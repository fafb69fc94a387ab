# busy-10: own-7 on real processes

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P8, and known. It takes one death and short stalls, or one death at 80% of the peak.

**How it showed.** With a stall of 280 ms about once a second, during the baseline too, p99 in the rebuild was **4.2 and 4.0 times** the baseline, in 2 runs of 2. Stalls of 200 ms gave 4.2, 3.4 and 2.0.
At 80% with no stalls (`weak`) it was 13.5, 1.9 and 1.9 times, so that variant shows only now and then. At half of the peak with no stalls it was 1.5 times.

**Cause.** A group of two cannot drop a member (`monitor/src/state/plan.rs:274`), so tenants feel each stall whole. At 80%, eight disks barely carry what nine did.

**A fix to try.** I see none for the stalls but a shorter rebuild. At 80%, name learners for only a few groups at a time, since each is sent every write before it has copied anything.

    ./known-own-7-a-rebuild-passes-twice-the-baseline.py [weak]
