# mons-4: two confirmed orders undo each other

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

**Class:** broken promise. **It breaks** P44 and P84, since a confirmed order has no effect. **It takes** plain use.

**How it showed.** `volume limit v --iops 500` and `volume limit v --bandwidth 10M` are started together. Both exit 0, and the volume has only one of the limits. Two `volume resize v --size +4M` both exit 0, and the volume grows by 4 MiB. Each showed for 40 volumes of 40, in 3 runs of 3. Each command does print the limits or the size that it has set.

**Cause.** The command reads the volume, works out the whole new value, and sends that with no condition (`ballast/src/cli/volume.rs:253` and `289`). It does not name the volume's number either, so by reading it can apply one volume's values to its successor of the same name.

**Fix to try.** Send only the fields that were given, and the growth, and let the state add them up. Failing that, send the number and the value that was read, and try again if they have changed.

    ./racing-orders-undo-each-other.py

**Fix.** The orders `grow` and `change_limits` carry only the change, and the state adds it up as it applies them. Both commands name the volume by its number.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.

**Cost.** The orders need format 9, so until `upgrade finish` the commands still work out the whole value.
Format 8 has no order that carries a change or a condition, and its rules are frozen. `racing-orders-of-0.3-undo-each-other-before-finish.py` is expected to fail.
