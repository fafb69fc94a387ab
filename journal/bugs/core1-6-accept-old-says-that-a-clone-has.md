# core1-6: `accept-old` says that a clone has lost nothing, while the block gives EIO

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** false report, and data that no order can reach. **Takes:** several faults: those of core1-3, in a clone's parent.
- **Promise:** N73, P122 and P97.
- **Seen:** The order exited 0 with "No block of vm is lost there now", and the read still gave EIO, in 3 runs of 3. The parent had been deleted, so it could not be named. In the control it is kept, and naming it gives the clone the right bytes. One run with the parent kept and the clone named gave the same false answer.
- **Cause:** The order looks only at the named volume's own chunk (`monitor/src/state/accept.rs:27`). rescue-8 and leads-30 are the same mistake in `status`.
- **Fix to try:** Go on through the ancestors wherever the clone lacks the block.
- **Script:** `accept-old-says-that-a-clone-has-lost-nothing.py`.
