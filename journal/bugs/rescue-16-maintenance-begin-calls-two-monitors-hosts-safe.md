# rescue-16: `maintenance begin` calls two monitors' hosts safe to stop together

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(false report, P75, plain use). Stopping both ended the quorum. `monitors_needed` (`leader/advice.rs:97`) counts monitors on hosts that are already in maintenance, and should not. Run `./maintenance-forgets-monitors-in-maintenance.py`.
