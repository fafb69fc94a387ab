# seeds4-1: the check trusted a disk that nobody had scrubbed

**How it showed.** Seed 120005374 ended with "a power cut damaged node 0".

**Cause.** The check was wrong, and the store right. The seed spoils sectors of node 0's journal, and then holds up the leader's link to it, so the scrub that is ordered never reaches it.
The node lags and is home to no group, so the cluster is clean without it. The check took the scrub's end as proof that every damaged disk had been mended, and the audit then met the simulator's own bad sectors.
The power cut played no part. A real node that loses a live sector of its journal boots as damaged, and fetches the rest from its groups.

**Fix.** The check trusts a damaged node only once that node itself has finished the round (`sim/src/seed/heal.rs`). The seed is kept in `failed_seeds.txt`.

**Checked independently.** The change only adds a wait. On 400 seeds the counts of requests and changes are the same with and without it. With the scrub's checkpoint removed, both checks fail the same one of the 400.
Three faults that were planted inside the new wait each fail the seed: no checkpoint, a node that claims a scrub which it skipped, and one that never scrubs. Neither check notices the second of those in 400 ordinary seeds.
