# trust2-1: old monitors went unnoticed once they had overtaken the proof

This is what remained of own-3.

**How it showed.** In the simulator, every monitor went back past a change that one node had seen. That node was off, or paused, while they made
as many epochs again. When it returned they took it for one that was merely behind, and went on. Copies with later writes could then be discarded.

**Cause.** A signature proved something only if its numbers were ahead of the state's. Two histories use the same numbers.

**Fix.** Monitors that have gone back begin by electing a leader. So the state keeps the first epoch that each leader made, with the time of
its first entry, and each signature names that time. A genuine signature that names another time for its epoch stops the
leader, as one that is ahead does. A restore forgets the list, so nothing from before it counts.

**Tests.** `monitors::it_stops_them_even_if_they_have_overtaken_it_while_it_was_off` and `or_while_it_was_paused`. Both fail without the comparison.
They are the first reproducers.

**Cost.** A signature is up to six bytes longer, and the state has up to 4,096 more pairs of numbers. The stop can now come late, after both histories have taken writes.
A restore then keeps, in each group, the copies that are furthest on, and revoking the node keeps the new history.

**What was left.** Eras missed three cases, and [stamps have replaced them](own-3-each-epoch-has-a-stamp.md).

**Attacked.** For a false stop. Eighteen leaders in turn lost power just after a node's restart, six came back empty, and a node returned three times with a signature from six leaders before.
The monitors never stopped (`monitors::no_change_of_leader…`). Restores, and the end of the list, were only read.
