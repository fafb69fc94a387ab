# mends6-2: a replaced sharer's image is restored

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class and promise.** Lost write, N25. It takes a shared volume and a gateway that stops.
- **Seen.** The old instance was saved and restored after its successor had written, and overwrote that block, in 2 of 2 runs on vhost. So it did in 3 of 3 on NBD after a crash.
- **Cause.** `release_domain` vouches for any prompt save on a shared volume, even if the same domain has started elsewhere since. The restored QEMU is a new process.
- **Fix to try.** Record on which gateway each domain last began, and vouch only for a save there.
- `a-replaced-sharers-image-is-restored.py`
