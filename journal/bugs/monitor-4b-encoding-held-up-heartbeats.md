# monitor-4b: encoding a large state held up Raft's heartbeats

**How it showed.** With 60,000 volumes of 30 snapshots each, the state is 270 MiB. Each `monitor backup` caused three elections, and folding the log caused two while the snapshots were taken.

**Cause.** A backup and a snapshot each encoded the whole state on the one thread that sends heartbeats. Sending either to another monitor copied it twice more there.

**Fix.**

- A monitor whose state and log pass 4 MiB keeps a second copy of the state, which follows the log. The daemon gives that to another thread, one job at a time, and it comes back
  with the encoded snapshot or backup (`monitor/src/shadow.rs`, `consensus/compaction.rs`). A change of members waits for such a snapshot too. A smaller state is encoded at once, as before.
- The leader answers a request for a large backup with the number of an entry. The monitor that was asked makes the backup from its own log, once that has the entry.
- A long snapshot goes to another monitor in slices of the one copy, behind its envelope. And a message of entries no longer costs a copy of all the log that its receiver lacks.

A clone of the state would take as long as encoding it. Replaying the log onto the last snapshot for each backup would need no second copy, but a long log takes longer than a client waits.

**Tests.** `tests/quorum/large_state.rs` holds the jobs back while orders go on. Its two tests of that fail when the state is encoded at once. So does `a_long_log_hardly_adds…` when the log is copied. They replace a script that could only report.
The other `quorum` tests, the simulator's stories and 600 seeds were also run with every state counted as large.

**Reproducer.** The script, on real processes with 1.8 million snapshots: no election in the filling, in three backups of 3 to 4 s each, in refilling an emptied monitor, which took 55 s, or in removing one.

**Cost.** A large monitor applies each entry twice, and took about 3.3 GB of memory instead of 1.7.

**Attacked.** The monitors were restarted between two changes of members and their snapshot, and then made to depend on the new one (`changes_of_members_outlive…`). That held.
Whether the two copies can differ was only read, and nothing was found.
A command gave up after 7 s, which a state of twice this size would pass. That is [consensus3-1](consensus3-1-a-large-backup-timed-out.md).
