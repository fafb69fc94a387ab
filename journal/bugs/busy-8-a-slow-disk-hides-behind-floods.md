# busy-8: a slow disk hides behind floods

The independent check of a busy cluster found it. Its paths are under `crates/`, and its line numbers have moved.

**Broken promise,** P11. It takes one slow disk, on a cluster that floods keep at its peak. The documents admit this only for a disk that is "a few milliseconds slow".

**How it showed.** Quiet tenants took 60% of the peak, and four guests kept 128 requests outstanding. A disk that was 50 ms slow for 30 to 40 s **never lagged once**, in 3 runs of 3, and `status` said "Healthy".
With 32 requests for each guest it was sidelined after 35 s. Without the floods, and on disks of 2,500 operations a second, it took under 5 s. The harm was small beside that of the floods: the median rose by 9 to 14 ms.
When all three monitors ran for only a twelfth of the time, such a disk was also missed for 30 s with no floods, and p99 went from 33 to about 80 ms. That was one run.

**Cause.** The grace exceeds 50 ms (`monitor/src/health/overload.rs:37-41`). It is meant to fade because a slow node leaves the others idle, but a disk whose delays overlap does not.
The other way to a verdict needs operations with nothing ahead of them, and a busy disk is let run empty only once its node lags (`node/src/session.rs:173`).

**Fix.** A node times its disk alone whenever it is in doubt: for half a second no small read, or no small append, has come within 5 ms plus twice that disk's best. Eight slow timings make a verdict, as they already did on a starved fleet.

| option | outcome |
| --- | --- |
| Let every disk run empty once a second | not built: a fast, healthy disk would hold its tenants behind each large write, for nothing |
| Only a disk that is in doubt | found in 15 s on real disks of 1,000 operations a second, and not in 30 s on those of 500. Their limit was six whole probes, which is about 50 ms |
| **The same, with the limit taken from half a probe,** which is one operation | 18 simulated runs of 18 in 5 to 10 s. On real disks of 500, within 15 to 20 s in three runs of three; of 1,000 and 10,000, within 5 s in one each |

**Test.** `a_slow_disk_does_not_hide_behind_floods`. Without the new timings, 4 of its 12 runs had no verdict in half a minute.

**Cost.** A disk with a standing queue of over 5 ms is drained about once a second, and then does two operations alone. That is rationed to a two-hundredth of a healthy disk's time.

**What is left.** A flood of large writes may leave no small append to time, so a disk that is slow only at writes can still hide there. The run with starved monitors was not repeated.
