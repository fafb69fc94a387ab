# mends4-3: a closed source does not free its target

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(`a-closed-source-does-not-free-its-target.py`, also with `mixed`). attachments.md says that a close is enough.
It is not if the source has the bare name and has not written on that connection (`note_parting`). Nor is it if the monitors are new and both ends use one gateway of 0.3 (`Write::source`), though a detach then frees the target.
