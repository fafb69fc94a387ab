# leads-28: `volume export` that gets SIGINT leaves its snapshot, and says nothing

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

- **Class:** broken promise. **Takes:** plain use.
- **Promise:** N57. It is a lead of snaps.
- **Seen:** The snapshot was still there after 30 s, in 4 runs of 4.
- **Cause:** Only the command itself deletes it, at its end (`ballast/src/cli/snapshot.rs:226`).
- **Fix to try:** Catch SIGINT and SIGTERM, or have the monitors delete such a snapshot once nobody has it open.
- **Script:** `an-interrupted-export-leaves-its-snapshot.py`.

**Fix.** At SIGINT or SIGTERM the export removes its draft, names its snapshot, starts a `snapshot delete` and ends by that signal. A flag for the export to look at would not do, since it may be waiting for a full pipe or a stalled group, and the snapshot cannot be deleted while it is open. After SIGKILL, or if the deletion fails, the snapshot is left for the operator.

**Test.** Both scripts showed the bug before the fix. They stay in `known_issues`, and must now pass.
