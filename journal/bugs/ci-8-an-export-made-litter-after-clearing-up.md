# ci-8: An export made litter after it had cleared up

**Found by** CI on b527a7a2, where `an-export-mishandles-signals.py early` was the one failure among 2,358 tests.

**How it showed.** An export got SIGTERM while its snapshot was being taken, and left an empty temporary file beside its target.

**Cause.** The fix of [mends7-3](mends7-3-an-export-mishandled-signals.md) had the signal's thread wait for the snapshot. So both threads went on at the same moment: one ran the last chore and ended the process, while the other made its file.
Our first guess was the script's sleep of half a second, and that was wrong. The test was right, and is unchanged.

**Fix.** One lock replaces both channels. A command holds it while it makes litter and adds the chore, and the signal's thread never gives it back.

**Test.** `nothing_is_made_after_the_last_chore`, in `cli/litter.rs`, makes files until its signal ends it, fifty times. It fails if the signal's thread gives the lock back.
