# promises-11c: a daemon that restarted within 80 ms had no marker

**How it showed.** A monitor that was restarted twice in quick succession logged that it could not keep a marker. With one of the three dead, the quorum did not return.

**Cause.** The lock of a dead process can outlive it by some tens of milliseconds, and the new one tried the marker's lock only once.

With that mended the reproducer still failed, for a second reason. A monitor took its marker away while it opened its state, and one that was killed just then left none.

**Fix.** A daemon tries the lock for two seconds, as it already did for the disk's. A monitor leaves its marker in place, since opening does not move its state on.

**Tests.** `marker::tests::a_marker_is_found_though_its_last_holder_lingers`, and `markers::a_start_that_is_cut_short_does_not_cost_the_quorum` on real processes.
Each fails without its half. The reproducer now keeps the quorum through 150 double restarts.

**Cost.** A second copy of a running daemon is refused two seconds later. A node that is killed while it opens its disk still counts as after a power cut, because opening does move a disk on.

**Attacked.** The fix was read, and its test run again. Nothing was found.

**It still showed,** in four runs of four, for a third reason. A monitor that starts takes a new life, and it told the others of that life before its own disk had it.
If it was killed just then, they told its next process of a life that its disk lacked. That is how a disk which has gone back looks, so it gave up being sound, and waited for every monitor.
Now nothing is sent until the life is durable (`Consensus::send`). The rule of [quorum-1](quorum-1-old-disks-and-changes-of-members.md) is untouched: a life that the disk lacks still convicts it.
`a_monitor_that_is_killed_as_it_rejoins_is_still_sound`, in the monitor's `quorum` tests, failed before. The reproducer then passed twice, with 150 double restarts each. Rejoining takes one flush longer.

**Attacked again.** With one monitor dead, another was restarted three times running, and its disk hung at each of 60 moments of its rejoining (`at_whatever_moment_that_is_and_however_often`). The quorum always came back,
and did not without the fix. The fix only holds messages back, as a network may, so it cannot weaken quorum-1. The tests of old disks still pass.
