# mons-8: a refused `create --count` or `clone --count` has made 1,000 volumes

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

**Class:** broken promise. **It breaks** N46 ("a refused creation leaves no volume"), for the command though not for the API. **It takes** plain use.

**How it showed.** `volume create vm --count 2500` meets `vm-1250`, exits 1, and says only that this exists. It has made `vm-0` to `vm-999`. `volume clone` does the same. It showed in 3 runs of 3.

**Cause.** Each thousand is an order of its own (`ballast/src/cli/volume.rs:221` and `340`).

**Fix to try.** Check all the names first, and say how far the command got, as `volume delete` does.

    ./refused-commands-are-half-done.py

**Fix.** A command that needs several orders first checks every name against the list of volumes and against its other names. If another command takes a name after that, the error says how far this one got.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.
