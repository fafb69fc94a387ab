# mends8-1: data that had been rebuilt counted twice, and held up the next rebuild

Found by an independent attempt to break the fix of [daily-2](daily-2-a-dead-hosts-rebuild-fills-the-cluster.md), which caused it.

**How it showed.** Two of five nodes died 15 s apart, at 50% full. The second "would not fit", though the rest would have ended at 83%, and 152 groups stayed on two copies.

**Cause.** The first node's data counted while it was a group's former holder. It stays one until the group has three members, which needed the second rebuild.

**Fix.** The sum adds a copy of the average size for each that a group really lacks.

**Test.** `data_that_has_been_rebuilt_does_not_count_twice`, which was not run without the fix.
