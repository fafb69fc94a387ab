# mons-2: a removal and a revocation that come together end the quorum for good

The independent check of the monitors at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

**Class:** hang. **It breaks** N44 ("a monitor that the quorum needs is not revoked") and P78.

**It takes** plain use, but the two commands must come within one commit of each other, while the log is busy.

**How it showed.** Three monitors have disks that take 3 ms for a write, and volumes are being created. `monitor remove monitor-2` and `credential revoke monitor-1` are started within 15 ms. The revocation succeeds, the removal says "no quorum", and so does every later command, even after all three monitors have been restarted. It showed in 3 runs of 3, at the second, second and fourth attempt. Given one after the other, the second is refused.

**Cause.** Both guards judge the applied state. `must_follow` keeps two removals out of one entry, and two revocations, but not one of each (`monitor/src/leader/operator.rs:253`). So both pass, and one of the two voters that remain is revoked. `reinstate` needs a quorum, and takes no monitor.

    ./remove-and-revoke-end-the-quorum.py

**Fix.** Removals, additions, revocations and maintenance go one to an entry, and one guard judges them all. See [the design](../revocations.md).

**Test.** `of_a_removal_and_a_revocation…` in the monitor's `quorum/guards.rs`, which failed before the fix, and its script.

**Repeated.** After the fix, its script passed in 10 runs of 10, and so did its control in one.
