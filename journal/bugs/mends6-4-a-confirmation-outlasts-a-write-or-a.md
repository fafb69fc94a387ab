# mends6-4: a confirmation outlasts a write or a start

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class and promise.** Old memory on a newer disk, N23. libvirt.md says that a confirmation lasts until the next start or write. It takes plain use.
- **Seen.** A shared volume was confirmed while a reader had it open, and then written. The image of a disk that is not `<shareable/>` was restored, in 2 of 2 runs.
  On a `<readonly/>` disk, the confirmed image was restored, and then one from before a write, in 2 of 2 runs.
- **Cause.** `confirm_image` sets `expects_writes` for good if anyone has the volume open. `RestoreToRead` uses up no confirmation.
- **Fix to try.** Let a confirmation survive writes only for a `<shareable/>` disk, and let each reading domain use it once.
- `a-confirmation-outlasts-a-write-or-a-start.py [readonly]`
