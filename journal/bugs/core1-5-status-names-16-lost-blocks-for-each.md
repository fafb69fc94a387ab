# core1-5: `status` names 16 lost blocks for each node, and says that every other block is served

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** false report. **Takes:** several faults: over 16 blocks rot on every copy.
- **Promise:** P57 and P66. The runbook says that `status` names "each block that has no good copy".
- **Seen:** 40 blocks of two volumes gave EIO. `status` named 16, left one volume out altogether, and said "Every other block is served", in 3 runs of 3.
- **Cause:** A heartbeat carries only the first 16, and no count (`node/src/session.rs:323`). The metric `lost_blocks` is that list's length. By reading, 16 that stay lost in a snapshot or a deleted parent hide all later ones for good.
- **Fix to try:** Send runs of blocks and a total, go round them from one heartbeat to the next, and say when the list is cut short.
- **Script:** `status-names-only-sixteen-lost-blocks.py`.
