# rescue-8: a lost block of a deleted parent leaves the cluster "Healthy"

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** false report. It breaks P66 and N47, and "`status` names the volume and offset of each block that has no good copy".
- **It takes** a block that has rotted on every copy, in an image that was deleted after it was cloned.
- **It showed** as EIO in the clone, while `status` listed nothing and `health` exited 0. `accept-old` on the clone said "No block of vm is lost there now", whether or not the parent was deleted.
- **Cause:** `monitor/src/planner/status.rs:219` drops a block whose volume has no name. `state/accept.rs:27` looks only at the clone's own chunk.
- **Fix:** report such a block under the clones that read it, and have `accept-old` follow ancestors.
- **Command:** `./lost-block-of-a-deleted-parent.py`
