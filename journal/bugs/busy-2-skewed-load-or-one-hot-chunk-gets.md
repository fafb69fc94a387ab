# busy-2: skewed load, or one hot chunk, gets healthy nodes sidelined

The independent check of a busy cluster found it.

**Broken promise,** P60. It takes plain use.

**How it showed.** Twelve equal nodes carried the usual skewed traffic at 65% of its peak, with no fault. A healthy node was **sidelined within 15 s, in 4 runs of 4**, on disks of 500 or 1,000 operations a second.
None was at 30%, nor in one minute on disks of 2,000.

Among nine nodes at half of the peak, one more tenant wrote 3,000 blocks a second into one chunk. A healthy member of its group was sidelined within 30 s, in 3 runs of 3, and one longer run had a second sidelined after it.
A guest that just keeps 128 writes outstanding did the same, after 115 and 70 s, in 2 runs of 2. The same 3,000 writes spread over 64 chunks gave no verdict.
By the code, a third offence has a probation of 320 s, which outlasts `rebuild-after`, so the healthy node would be emptied and stay out. That was not played.

**Cause.** The second opinion lets a disk's work explain a late probe, unless the disk is slow *alone*. A trace of every probe showed healthy disks of 3 ms that reported 48 to 58 ms alone, and only while they lagged.
A lagging node let its disk run empty, and then started the two operations to be timed together with all that it had held back. Nothing was ahead of them, but on a real file later operations overtake earlier ones, or hold up their flush.
So the timing measured the whole queue. The simulator's disks serve in order, and 24 simulated runs of the same loads gave no verdict.

**Fix.** An operation is alone only until a third starts, or a large one (`node/src/health/trials.rs`). After that its time is only an upper bound. A pause holds the rest until its two operations are done (`pause.rs`).

**A wrong guess.** The check suspected the excuse for busy nodes, which no disk can earn once the median is half full, and proposed another. None was needed.

**Tests.** `an_operation_that_is_overtaken_was_not_alone` and `what_a_pause_has_held_waits_until_its_trial_is_over`. The check's two scripts were run again: skewed load gave no verdict in four runs of a minute on disks of 500 operations a second, nor in one on disks of 10,000, and the hot chunk none in 180 s.

**Cost.** A pause lasts one operation longer.

**What is left.** The hot nodes still lag, by design. With the hot chunk, all three did so much of the time, and three quarters of the groups then had two members and a learner.
