# monitor2-1 and monitor2-2: lifting the stop of outdated monitors

**How they showed.** One monitor was down when a revocation lifted the stop. After the next cold start there was never a quorum, and the logs advised moving the
two good states away (monitor2-1). And a revocation that failed, as of a misspelt name, lifted the stop all the same (monitor2-2).

**Causes.** A monitor does not rejoin while an outdated one answers, in case its own log is the true one. It could not tell that from a log that had
been through the same stop and gone on. And any answer to a revocation counted as one.

**Fix.** The state keeps the date of each stop, and reports carry them. A monitor waits only for a stop that its own history lacks. Only a revocation that succeeds lifts one.

**Tests.** `a_stop_that_has_been_lifted_holds_up_no_cold_start` and `a_revocation_that_fails_lifts_no_stop`, in `tests/quorum/old_disks.rs`. Both failed before, and are the first reproducers.

**Cost.** A few bytes for each stop, in the state and in reports.

**Attacked.** By reading only, as were monitor2-3 to monitor2-6 and the refusal of orders from before a restore. Nothing was found.
