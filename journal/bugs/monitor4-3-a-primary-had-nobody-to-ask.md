# monitor4-3: with every monitor down, a primary had nobody to ask for the map

**How it showed.** In the simulator, a volume was made and opened, and every monitor then stopped. One primary had missed the epoch that the volume's requests name. They waited until
a monitor was back, though open volumes are promised to go on (P39).

**Cause.** A node asked for the map only from a monitor, or from a node that had named a later epoch. This one was named by a gateway, which passes on no map.

**Fix.** While no monitor answers, such a node asks another acting member of the request's group (`node/src/held.rs`). What it is sent is checked as before.

**Test.** `monitors::so_does_one_whose_opening_a_primary_has_missed` failed before, and is the first reproducer.

**Cost.** While a node lacks an epoch and the leader owes it an answer, each of its questions goes to one node too.

**Still open.** A node passes on only its last 32 deltas, and none once the cluster uses summaries. Nor does it [pass a whole map](own-3-each-epoch-has-a-stamp.md) to a node, which could not tell whose history that is.
So a primary that has missed more, in the moment before it would have been replaced, still waits for a monitor. `however_many_epochs_it_has_missed` is expected to fail.
A longer history would only move the limit. Nothing else has been tried.
