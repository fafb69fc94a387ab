# busy-3: with one node dead, short lags set off needless rescues

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P8 and P49 ("a lag moves no data"). It takes one death, at 60 to 70% of the peak.

**How it showed.** One node was killed, and no rebuild was due. Within a minute 303 to 385 MiB had been copied, in bursts, and no group had more copies for it.
At 70%, p99 went from 42 ms to **1,700 and 1,134 ms**, and at 60% from 33 to **757 ms**. That is 3 runs of 3. It did not show in one run on disks of 2,500 operations a second, where hardly a node lagged.
With `isolation off`, the same load and death took p99 from 50 to 53 ms and copied nothing, so eight disks do carry the load.

**Cause.** Under load a healthy node lags now and then. It shares groups with the dead node, so after 300 ms its lag is long (`monitor/src/leader/long_lags.rs:40`).
Each of those forty or so groups recruits a substitute (`state/plan.rs:304`) and is marked as an emergency, though both its members are alive (`state/groups.rs:247-253`).
Their copying is then unbraked (`node/src/scheduler/mod.rs:337,426-434,541`), which makes other nodes lag. When a lag ends, its substitutes are dropped.

**A fix to try.** Use the 300 ms, and the emergency, only for a group that has really committed nothing. Brake the copying for one that still takes writes.

    ./one-death-sets-off-needless-rescues.py
