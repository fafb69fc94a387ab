# guards-1: replacing the signing key revokes the cluster's own daemons

The independent check of credentials and guards at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

- **Class.** Hang. It takes one fault: monitors that need over 0.2 s to answer while the daemons renew at `switch`.
- **Promise.** P88: a new signing key works without downtime.
- **What showed.** With the monitors stalled five times for 0.9 s, daemons were said to have "asked twice", and `finish` was refused, in 10 runs of 10. `health` still said "Healthy", and a tenant's write was confirmed, since the open links show the old certificates.
  The monitors were then restarted one at a time, 4 s apart. After that, `health` said that none of the 128 groups could take writes in 7 runs, there was no quorum for the 30 s that the script waits in 2, and the gateway was silent in 1.
  With only the leader stalled, for 0.3 s at a time, it showed in 7 runs of 9, and with all stalled so in 5 of 6. In one of those, `renew-daemons` and `finish` both succeeded though a node had been revoked, and that node went down at the monitors' restart.
- **What did not show.** With no stall it did not show, even with 106 daemons (1 run). Nor did it with a single stall of the leader for 2.5 s (1 run). No command hung for good: each failed after its own time limit.
- **Cause.** `daemon/src/api/client.rs:216` sends the same request to the next monitor after 200 ms. Each monitor draws its own serial number and key for it (`daemon/src/api/members.rs:229` and `:265`), so `monitor/src/state/members.rs:138` counts a second move and revokes the first. The daemon may already have saved that one.
- **Script.** `key-replacement-revokes-its-own-daemons.py`. It depends on timing, so run it several times to check a fix.

**Fix.** All copies of a request get one serial number, and the leader answers a repeat without counting it. A daemon saves its next key before it asks, so a retry after a time-out or a crash is the same request. See [the design](../signing-keys.md).

**Test.** Its two scripts, which failed before the fix. `a_daemon_that_dies_as_it_moves…` in `operators/keys.rs` was written after it.

**Cost.** A daemon that cannot write beside its renewed credential asks for none.

**Repeated.** After the fix, its script passed in 10 runs of 10, and so did its control in one.
