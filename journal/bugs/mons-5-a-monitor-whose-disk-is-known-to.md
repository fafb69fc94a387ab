# mons-5: a monitor whose disk is known to hang counts as a voter

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Class:** hang. **It breaks** P75, P78 and P38.

**It takes** one fault, and a command within the next 16 entries. On an idle cluster that was 8.1 s, and after 20 s both commands were rightly refused.

**How it showed.** The disk of monitor-2 hangs. After 4 s, `monitor list` has it as slow because of its disk, and yet as a follower. `monitor ok-to-stop monitor-1` says "Yes". Once that one is stopped, `volume create` fails, and after one node's death a write has no answer in 20 s. With `remove`, the removal of monitor-1 passes its guard, the command fails with "no quorum", and the same follows though monitor-1 still runs. Each showed in 2 runs of 2.

**Cause.** A hung monitor still answers heartbeats, and `progress_of` calls it a follower until it is 16 entries behind (`monitor/src/consensus/membership.rs:40`). Both `voting_without` (`monitor/src/leader/operator.rs:294`) and `ok_to_stop` (`ballast/src/cli/monitor.rs:172`) go by that.

**Fix to try.** Count no monitor whose own account says that its disk hangs. For a removal or a revocation, count only those that have saved an entry which was proposed after the order came.

    ./hung-monitor-counts-as-a-voter.py [remove]
