# busy-2: skewed load, or one hot chunk, gets healthy nodes sidelined

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

**Broken promise,** P60. It takes plain use.

**How it showed.** Twelve equal nodes carried the usual skewed traffic at 65% of its peak, with no fault. A healthy node was **sidelined within 15 s, in 4 runs of 4**, on disks of 500 or 1,000 operations a second.
None was at 30%, nor in one minute on disks of 2,000.

Among nine nodes at half of the peak, one more tenant wrote 3,000 blocks a second into one chunk. A healthy member of its group was sidelined within 30 s, in 3 runs of 3, and one longer run had a second sidelined after it.
A guest that just keeps 128 writes outstanding did the same, after 115 and 70 s, in 2 runs of 2. The same 3,000 writes spread over 64 chunks gave no verdict.
By the code, a third offence has a probation of 320 s, which outlasts `rebuild-after`, so the healthy node would be emptied and stay out. That was not played.

**Cause,** from reading the code. The one excuse needs twice the median node's work, or half as much again as before (`monitor/src/health/reflex.rs:204-209`).
Where the median disk is already over half full of work, no disk can do twice as much. The grace for overload goes by the median node too (`overload.rs:37-41`), so three hot nodes get none.
I did not trace why the second opinion agrees. The likeliest place is `proof.rs:115`, where a slow ping counts whatever the disk has done, or `:150-156`.

**A fix to try.** Give no verdict against a disk that has a queue, does at least the median's work, and is quick when it is timed empty.

    ./skewed-load-gets-healthy-nodes-sidelined.py
    ./a-hot-chunk-gets-healthy-nodes-sidelined.py
