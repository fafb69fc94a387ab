# operator-5, monitor-2 and operator-6: one history of the monitors overwrote another

**How it showed.** After a restore, a monitor from before it came back and overwrote the restored state (operator-5, monitor-2). And when every
monitor had started on an empty or old disk, the true disks were overwritten as they were put back one at a time (operator-6).

**Cause.** Raft judges logs by their terms. That means nothing between logs that began apart, and it favours an old disk that has held an election since.

**Fix.**

- Each founding and restore draws an origin, which is on the disk and in every message (`consensus/origin.rs`). Monitors of different origins ignore
  each other, and log what to do. Neither overwrites the other, since either may be what the operator wants.
- A monitor that hears of a later restore stops, even if its own history still has a majority. A restore retires the monitors that it leaves out.
- A leader that the nodes show to be outdated commits that fact before it tells any operator. A monitor that starts on another disk does not rejoin
  while an outdated one answers. Later leaders stay stopped too, until a restore or a revocation.
- The error now says to stop all the monitors first.

**Tests.** Three stories in `tests/quorum/old_disks.rs`, each of which failed before the fix.

**Reproducers.** `old-monitor-returns-after-restore.sh`, `old_monitor_after_restore.py`, and `true-monitor-state-overwritten.sh` with and without
`old`: the cluster serves from the right state.

**Cost.** About 12 bytes in each message between monitors. A monitor that was down while the others were found outdated waits with them, unless its
state is moved away. A backup must be restored on one monitor only, as the runbook says.

**Attacked.** Stories of their own, around the lifting of a stop, found [two bugs](monitor2-1-lifting-a-stop.md).
An empty monitor between the true state and a second founding, in 30 random orders of starting and with lost messages, made a majority with neither, and took
the true state once the other was moved away. That story is now a test.
