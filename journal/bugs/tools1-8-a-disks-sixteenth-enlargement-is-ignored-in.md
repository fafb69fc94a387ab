# tools1-8: a disk's sixteenth enlargement is ignored in silence

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** broken promise, and a small one. **It takes** plain use.
- **Promise:** `deploy.md`: a node "takes in the new room as it starts". Only `internals/store.md` gives the limit.
- **What showed:** The sixteenth gave no room, and neither the log nor `status` said so (2 runs of 2).
- **Cause:** `Shape::grown` (`store/src/layout.rs`) returns nothing once the regions are used up.
- **A fix to try:** Say in the log that the disk cannot grow again, and that it must be drained and joined anew.
- **Script:** `a-disk-stops-growing-in-silence.py`
