# leads-30: For a lost block `status` names a volume that reads rightly and not the clone that gets EIO, `scrub --wait` exits 0, and a flattening that succeeds exits 1

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** false report. **Takes:** several.
- **Promise:** P57, P66 and P97. These are leads of snaps and rescue.
- **Seen:** Each of the three showed in 4 runs of 4. The scrub said "3 corrupt, 0 repaired". `volume flatten --wait --give-up-lost-blocks` failed after 3 s, and the clone was flat after 32 s.
- **Cause:** `status` goes by the chunk's volume and ignores its layer (`monitor/src/planner/status.rs:219`). The scrub fails only for skipped nodes (`ballast/src/cli/status.rs:163`). The wait gives up after 15 polls at any obstacle (`ballast/src/cli/wait.rs:48`).
- **Fix to try:** Name the snapshots and clones that read the layer, fail a scrub that leaves damage, and wait while a block is being sought.
- **Script:** `reports-of-a-lost-block-are-wrong.py`, also with `scrub` or `flatten`.
