# mons-5: a monitor whose disk is known to hang counts as a voter

The independent check of the monitors at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

**Class:** hang. **It breaks** P75, P78 and P38.

**It takes** one fault, and a command within the next 16 entries. On an idle cluster that was 8.1 s, and after 20 s both commands were rightly refused.

**How it showed.** The disk of monitor-2 hangs. After 4 s, `monitor list` has it as slow because of its disk, and yet as a follower. `monitor ok-to-stop monitor-1` says "Yes". Once that one is stopped, `volume create` fails, and after one node's death a write has no answer in 20 s. With `remove`, the removal of monitor-1 passes its guard, the command fails with "no quorum", and the same follows though monitor-1 still runs. Each showed in 2 runs of 2.

**Cause.** A hung monitor still answers heartbeats, and `progress_of` calls it a follower until it is 16 entries behind (`monitor/src/consensus/membership.rs:40`). Both `voting_without` (`monitor/src/leader/operator.rs:294`) and `ok_to_stop` (`ballast/src/cli/monitor.rs:172`) go by that.

    ./hung-monitor-counts-as-a-voter.py [remove]

**Fix.** The one guard of the quorum counts no monitor that says that its disk hangs, and `monitor ok-to-stop` asks that guard. See [the design](../revocations.md).

**Test.** `a_monitor_whose_disk_hangs_does_not_count…` in the monitor's `quorum/guards.rs`, which failed before the fix, and its script.
