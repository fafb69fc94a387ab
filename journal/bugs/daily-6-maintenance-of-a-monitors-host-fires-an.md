# daily-6: maintenance of a monitor's host fires an alert

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

- **Class:** false report. **It takes** plain use.
- **Promise:** P130, and `watching.md`: "a host in maintenance fires none".
- **What showed:** With the shipped rules in Prometheus, `BallastMonitorAbsent` was pending 45 s after such a host was put in maintenance and stopped, in 2 runs of 2. In one longer run it was firing after six minutes.
- **Cause:** `daemon/src/metrics/monitor.rs:107` counts every monitor that does not vote, though `maintenance begin` knows which monitors are on the host.
- **A fix to try:** Give those monitors the label `ordered`, as nodes have, and leave them out of the rule.
- **Script:** `maintenance-of-a-monitors-host-fires-an-alert.py`, which needs Prometheus.

**Fix.** `ballast_monitors_absent` has the label `ordered`, which is true for a monitor if all nodes at its address are in maintenance. The rule leaves those out. A monitor that listens on another address than its machine's nodes is not recognised.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.
