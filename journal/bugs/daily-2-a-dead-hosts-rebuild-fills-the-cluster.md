# daily-2: a dead host's rebuild fills the cluster, though `health` said that it would be held back

Found by the independent check of daily operation at 62589170.

**How it showed.** Four hosts of six disks were 76% full, and `health` said that a host's loss would not fit. One was killed, and all its disks were rebuilt. The fullest reached 98%, and all of 40 first writes got ENOSPC.

**Cause.** A dead node's data was left out of the sum as soon as its rebuild began, so each disk made the next seem to fit.

**Fix.** Its data counts for as long as its groups have yet to be rebuilt. A host's disks are also judged together, as for [daily-1](daily-1-one-dead-host-or-rack-of-three.md).

**Test.** `a_dead_host_is_rebuilt_only_if_all_of_it_fits` and `data_that_has_yet_to_be_rebuilt_counts_against_the_next_rebuild`.

**Cost.** The new sum needs format 9. Copies that are half made count twice, so a drain that barely fits may be refused during a rebuild.
