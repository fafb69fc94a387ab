# mends4-7: a vhost source's crash frees its target

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(`a-vhost-sources-crash-frees-its-target.py`; N24). attachments.md says that the write waits if the source has died. After SIGKILL of a QEMU on vhost-user-blk, it landed.
Release 0.3 lets it land even sooner. `parting` in `vhost.rs` takes every hang-up for `Closed`. It should be `Died` unless rings that had run were stopped first. The script's QEMU has no guest, so its rings never run.
