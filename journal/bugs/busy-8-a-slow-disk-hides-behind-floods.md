# busy-8: a slow disk hides behind floods

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P11. It takes one slow disk, on a cluster that floods keep at its peak. The documents admit this only for a disk that is "a few milliseconds slow".

**How it showed.** Quiet tenants took 60% of the peak, and four guests kept 128 requests outstanding. A disk that was 50 ms slow for 30 to 40 s **never lagged once**, in 3 runs of 3, and `status` said "Healthy".
With 32 requests for each guest it was sidelined after 35 s. Without the floods, and on disks of 2,500 operations a second, it took under 5 s. The harm was small beside that of the floods: the median rose by 9 to 14 ms.
When all three monitors ran for only a twelfth of the time, such a disk was also missed for 30 s with no floods, and p99 went from 33 to about 80 ms. That was one run.

**Cause.** The grace exceeds 50 ms (`monitor/src/health/overload.rs:37-41`). It is meant to fade because a slow node leaves the others idle, but a disk whose delays overlap does not.
The other way to a verdict needs operations with nothing ahead of them, and a busy disk is let run empty only once its node lags (`node/src/session.rs:173`).

**A fix to try.** Let any disk run empty if it has not been timed alone for some seconds.

    ./a-slow-disk-hides-behind-floods.py
