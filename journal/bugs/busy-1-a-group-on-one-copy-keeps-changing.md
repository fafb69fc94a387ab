# busy-1: a group on one copy keeps changing its substitute, and those that were given up go on copying

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Hang.** It breaks P9, P41, P48 and P121. It takes two deaths in a group of real size, and no other fault.

**How it showed.** The group's writes wait for all of the time in the last column.

| nodes | each disk's operations a second | load | group | copied in all | second copy after |
| --- | --- | --- | --- | --- | --- |
| 12 | 500 | 60% of the peak | 1.5 GiB | 3.2 GiB | **not within 170 s**; a substitute was given up after 90 s of work |
| 12 | 1,000 | 50% | 1.5 GiB | 6.8 GiB | 121 s; 13 were given up after over 3 s each |
| 9 | 1,000 | 60% | 1.5 GiB | 4.2 GiB | 98 s; one was given up after 36 s |
| 12 | 500 | idle | 1.5 GiB | 4.6 GiB | 140 s; 13 were given up |
| 12 | 500 | 60% | 1 GiB | 3.7 GiB | **not within 170 s**; 14 were given up |
| 12 | 500 | idle, as the script is by default | 1 GiB | 3.1, 4.1 and 4.1 GiB | 95, 132 and 126 s, in 3 runs of 3 |
| 12 | 500 | idle, with `isolation off`, which is the control | 1 GiB | 1.0 GiB, twice | 49 and 51 s |
| 12 | 1,000 | idle | 1 GiB | 2.0 GiB | 42 s |
| 12 | 10,000 | idle | 1 GiB | 1.0 GiB | 23 s, so it did not show |

`status` meanwhile says "A group with one good copy makes a second by itself". A group of 76 GB would need one substitute to last at least fifty times as long.

**Cause.** There are two, and they feed each other.

- The unbraked copying fills the substitute's own disk, so that node lags. After only 300 ms the lag counts as long, since the node is one of two live ones in the group (`monitor/src/leader/long_lags.rs:18,40`).
  `choose_learners` then no longer counts it as prompt (`monitor/src/state/plan.rs:295-304`), `substitute` passes over it although it has begun (`:395-406`), and another starts from nothing. A lag of the survivor adds a further substitute.
- A change of learners keeps the interval, and a catch-up is given up for that reason only in `enter_interval` (`node/src/group/repair/work.rs:85-94`). The source goes on answering too (`repair/source.rs`).
  The disks' counters showed a node that was no longer a learner writing 15 MiB/s, as much as the real one. So each change leaves one more reader on the survivor's disk.

**A fix to try.** Keep a substitute for as long as its `bytes_copied` grows, whether or not it lags. End a catch-up as soon as the map no longer involves the node.

    ./a-rescue-keeps-changing-its-substitute.py [busy]
