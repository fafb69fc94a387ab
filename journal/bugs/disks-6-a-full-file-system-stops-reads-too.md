# disks-6: a full file system stops reads too, and `status` then blames the disks

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise, and false report.** It breaks P52 and P66: the runbook says only that writes wait. It takes plain use of sparse disks.

**How it showed.** One volume filled the file system, and a read of another had no answer for 60 s, in 2 runs of 2. The control was answered at once. Meanwhile `status` led with "Start these nodes", though they were running. After the deletion it said of every node that "its disk has failed", with the advice to replace the disk if that recurs.

**Cause.** ENOSPC makes the store faulty, like any failed write. Its groups then refuse reads (`node/src/group/mod.rs:93`), and the daemon drops its operations (`daemon/src/node/mod.rs:324`). The reason comes from the last heartbeat, which a revival resets (`monitor/src/planner/status.rs:111-115`).

**A fix to try.** Let a node that only lacks space answer reads, or say in the runbook that they wait. Keep the reason with the verdict.

    ./full-file-system-stops-reads.py
