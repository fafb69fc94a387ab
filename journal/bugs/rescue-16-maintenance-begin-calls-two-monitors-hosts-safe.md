# rescue-16: `maintenance begin` calls two monitors' hosts safe to stop together

The independent check of restores and salvage at 62589170 found it. Paths are under `crates/`, and line numbers are those of that time.

(false report, P75, plain use). Stopping both ended the quorum. `monitors_needed` (`leader/advice.rs:97`) counts monitors on hosts that are already in maintenance, and should not. Run `./maintenance-forgets-monitors-in-maintenance.py`.

**Fix.** The one guard of the quorum counts no monitor on a host whose nodes are all in maintenance. See [the design](../revocations.md).

**Test.** Its script, which failed before the fix and is now an ordinary test.

**Cost.** While one host of three is in maintenance, no other monitor is removed or revoked.
