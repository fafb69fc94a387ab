# busy-9: on a busy cluster repair sinks to under 0.5 MiB/s

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P9 and P48, as far as a test can show it. It takes one fault, and the known issues admit it for groups of 1 GiB.

**How it showed.** At 70% of the peak, a node with under 400 MiB died. After three minutes only 51 and 68 MiB had been rebuilt, at **0.29 and 0.38 MiB/s** for the whole cluster, in 2 runs of 2. It never stood still. At 20% the rebuild ended in 93 s.
On disks of 2,000 operations a second it ran at 0.42 MiB/s. At 60%, a node that had been paused for 40 s caught up at 0.34 MiB/s, and `status` gave it 15 minutes more.

**Cause.** The load that the survivors inherit counts as the repair's harm, and `LIMIT_AT_FLOOR` keeps it at the floor (`node/src/scheduler/mod.rs:86,249-254`). That is 16 KiB for every 60 latencies of the disk (`pacer.rs:12`).

**A fix to try.** Make the floor a share of the disk's bytes, with larger pieces where operations are what is scarce.

    ./known-a-rebuild-sinks-to-its-floor.py
