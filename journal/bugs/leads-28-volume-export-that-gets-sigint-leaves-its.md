# leads-28: `volume export` that gets SIGINT leaves its snapshot, and says nothing

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** broken promise. **Takes:** plain use.
- **Promise:** N57. It is a lead of snaps.
- **Seen:** The snapshot was still there after 30 s, in 4 runs of 4.
- **Cause:** Only the command itself deletes it, at its end (`ballast/src/cli/snapshot.rs:226`).
- **Fix to try:** Catch SIGINT and SIGTERM, or have the monitors delete such a snapshot once nobody has it open.
- **Script:** `an-interrupted-export-leaves-its-snapshot.py`.
