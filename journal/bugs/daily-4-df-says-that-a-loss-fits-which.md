# daily-4: `df` says that a loss fits which does not

An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved.

- **Class:** false report. **It takes** plain use, with four unequal racks.
- **Promise:** N48.
- **What showed:** `df` said "any one host's copies would fit elsewhere". A host of middling size was killed, and `status` said that its data "would not fit: b2-a would hold about 305 MiB, which is over 90% of its 315 MiB". That was so in 2 runs of 2.
- **Cause:** `monitor/src/state/space.rs:34` tries only the largest host, and the one that leaves its rack smallest. Here those are in an oversized rack and alone in a tiny one, and neither is the worst.
- **A fix to try:** Try the largest host of every rack, and keep the answer until the layout or the use has changed.
- **Script:** `df-says-that-a-loss-fits-which-does-not.py`

**Fix.** The largest host of each failure domain is tried. Of those that leave as much of their domains, only the largest is, so a fleet of equal racks costs one trial.

**Test.** Its script showed the bug before the fix. It stays in `known_issues`, and must now pass.
