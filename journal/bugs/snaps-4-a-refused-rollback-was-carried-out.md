# snaps-4: a rollback that had been refused was carried out

Found by the independent check of snapshots at 62589170.

**How it showed.** `snapshot rollback` failed after 6.5 s because a group was stalled. The nodes woke, and the volume was rolled back.

**Cause.** A client sends an order to every monitor. The leader refused each copy apart and logged nothing, so a later copy found the obstacle gone.

**Fix.** Every refusal by the leader uses up the order's key in the log before it is given (`leader/refusals.rs`). A new command could have stored the reason too, but would have worked only after `upgrade finish`. So the entry is an order that fails under every format's rules, and the leader keeps the last 1,024 reasons in memory. A monitor whose queue is full no longer refuses, since another may pass a copy on.

**Test.** `no_late_copy_of_a_refused_order_is_obeyed_by_any_leader`.

**Cost.** A refusal takes an entry of the log. A retry that reaches a later leader is told that the order was refused, but not why.

**What is left.** Refused joins and renewals are not logged, since anybody could fill the log with those. A late copy of one can only record a credential that nobody has.
