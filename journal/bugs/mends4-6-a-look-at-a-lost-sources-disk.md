# mends4-6: a look at a lost source's disk frees its target

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(`a-look-at-a-lost-sources-disk-frees-its-target.py`, also with `crash`; N24). A stale write waited at a target, and the source was killed or its gateway restarted.
Then `qemu-img info` on the source's token ended the source's attachment, and the write landed on its data. Release 0.3 does not hold that write at all.
By the code, `Source::Lost` is forgotten when the lane lets the volume go, the next opening clears `is_source_lost`, and the tool's goodbye counts as the source's. After a loss, accept a close only from a client that has written.
