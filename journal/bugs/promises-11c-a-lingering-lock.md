# promises-11c: a daemon that restarted within 80 ms had no marker

**How it showed.** A monitor that was restarted twice in quick succession logged that it could not keep a marker. With one of the three dead, the quorum did not return.

**Cause.** The lock of a dead process can outlive it by some tens of milliseconds, and the new one tried the marker's lock only once.

**Fix.** It tries for two seconds, as it already did for the disk's lock.

**Test.** `marker::tests::a_marker_is_found_though_its_last_holder_lingers` fails without the fix.

**Cost.** A second copy of a running daemon is refused two seconds later.
