# promises-11c: a daemon that restarted within 80 ms had no marker

**How it showed.** A monitor that was restarted twice in quick succession logged that it could not keep a marker. With one of the three dead, the quorum did not return.

**Cause.** The lock of a dead process can outlive it by some tens of milliseconds, and the new one tried the marker's lock only once.

With that mended the reproducer still failed, for a second reason. A monitor took its marker away while it opened its state, and one that was killed just then left none.

**Fix.** A daemon tries the lock for two seconds, as it already did for the disk's. A monitor leaves its marker in place, since opening does not move its state on.

**Tests.** `marker::tests::a_marker_is_found_though_its_last_holder_lingers`, and `markers::a_start_that_is_cut_short_does_not_cost_the_quorum` on real processes.
Each fails without its half. The reproducer now keeps the quorum through 150 double restarts.

**Cost.** A second copy of a running daemon is refused two seconds later. A node that is killed while it opens its disk still counts as after a power cut, because opening does move a disk on.

**Attacked.** The fix was read, and its test run again. Nothing was found.
