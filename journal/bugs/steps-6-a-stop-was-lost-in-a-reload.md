# steps-6, k-22: a stop that came during a reload was lost

**Found by** the independent check of upgrades and reloads at 62589170, and by CI.

**How it showed.** A gateway that got SIGTERM a few milliseconds after SIGUSR2 went on serving, or died with no drain.

**Cause.** Once a reload was decided, nothing looked at the handler's note of the signal, and `exec` discarded it. The next program then had no handler until it had read its manifest.

**Fix.** A gateway has no handlers (`gateway/signals.rs`). All its threads block SIGTERM, SIGINT and SIGUSR2, and it watches them through `signalfd`. It never takes a stop from the kernel, so one stays pending through `exec`.
Blocking the signals just before `exec`, and raising again any that had been caught, was rejected: another thread's handler can still be running at the last look.

Release 0.3 unblocks only SIGUSR2, so a gateway that went back to it with stops blocked could never be stopped. The trial of the next program therefore says whether that program looks at blocked stops, and if it does not they are unblocked.
A reload from or to 0.3 keeps that release's half of the race. Keepers, holders and trials unblock everything as they start.

**Tests.** `a_stop_that_comes_between_the_programs_is_done_afterwards` and `a_stop_is_obeyed_at_whatever_moment_of_a_reload_it_comes`. Both fail at 62589170.

**The test that failed now and then.** At 62589170, on a crowded machine, `a_history_outlives_a_reload_a_restart_a_move_and_the_leading_monitor` failed 6 of 44 runs because its gateway would not end after SIGTERM. That is this bug.
In an earlier series of 11 runs it also failed once at its comparison of the histories, whose values were not kept. By reading, that was the test's own mistake: a sample names its cause only if it is slow beside the median of all samples, and the test adds one before it compares.
It now compares every field after the restart and the leader's death, before it adds that sample, and again afterwards, but for the cause of a sample that the median's move has put on the other side of the line.
