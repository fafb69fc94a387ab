# busy-9: on a busy cluster repair sinks to under 0.5 MiB/s

An independent check of a busy cluster found it. Its paths are under `crates/`, and its line numbers are of that time.

**Broken promise,** P9 and P48, as far as a test can show it. It takes one fault, and the known issues admit it for groups of 1 GiB.

**How it showed.** At 70% of the peak, a node with under 400 MiB died. After three minutes only 51 and 68 MiB had been rebuilt, at **0.29 and 0.38 MiB/s** for the whole cluster, in 2 runs of 2. It never stood still. At 20% the rebuild ended in 93 s.
On disks of 2,000 operations a second it ran at 0.42 MiB/s. At 60%, a node that had been paused for 40 s caught up at 0.34 MiB/s, and `status` gave it 15 minutes more.

**Cause.** The load that the survivors inherit counts as the repair's harm, and `LIMIT_AT_FLOOR` keeps it at the floor (`node/src/scheduler/mod.rs:86,249-254`). That is 16 KiB for every 60 latencies of the disk (`pacer.rs:12`).

A slow rebuild also slowed itself: tenants' writes cut what was left into fragments, and each took a piece of its own.

**Fix.** Repair has [a least share](../least-share.md) of the disk's time, in larger slices. A new copy asks across the gaps between fragments.

**Test.** `a_rebuild_has_its_least_share_of_disks_that_are_short_of_operations` allows 90 s for a case that took 291. In one run of `known-a-rebuild-sinks-to-its-floor.py` the rebuild ended after 123 s, at 3.4 MiB/s. `big-groups` has not been played since.

**Cost.** In that run p99 was 2.1 times its baseline, so [own-7](busy-10-own-7-on-real-processes.md) begins at about 70% of the peak of such disks.
