# mends6-5: a domain that started under 0.3 keeps no stranger out

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class and promise.** Lost write, as for mends6-3. It takes a rolling upgrade.
- **Seen.** Another process overwrote the running guest's block after `upgrade finish`, in 3 of 3 runs.
- **Cause.** Only a start makes the `.clients` note, and without one nobody is a stranger.
- **Fix to try.** Where a domain has only a `.held` note, take its clients from those that the monitors know.
- `a-domain-started-under-0.3-keeps-no-stranger-out.py`, which needs release 0.3 in `PREVIOUS_BALLAST`.
