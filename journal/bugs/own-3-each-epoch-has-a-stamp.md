# own-3 and monitor3-2: old monitors still went unnoticed in three ways, and a bare claim stopped new ones

**How it showed.** [Eras](trust2-1-old-monitors-overtook-the-proof.md) told two histories apart only if an election lay between them, and only for 4,096 leaders. So monitors
that were all resumed with their memory went unnoticed, once they had overtaken the node that knew better. And if that node reached another node first, it took the other
history's map from it, and so lost its proof and could discard its copies (own-3). Monitors that had no groups were stopped by any node's unproved claim (monitor3-2).

**Causes.** The name of an epoch depended on who had made it, and not on what had led to it. A signature showed that the monitors had made a step, but not from which map.
The bare claim was a guard against a second founding, from when empty monitors founded a cluster unasked.

**Fix.**

- Each epoch has a stamp: 32 bits of a hash of the stamp before, the entry's time and the delta (`monitor/src/state/stamps.rs`). A signature names it, and the one before. Eras are deleted.
- A node that is up shows its signature twice a second. So the state keeps the last 65,536 stamps, and while a node is down, all since that many before it went.
- A node takes a delta from another only if it leads on from its own stamp, and takes no whole map from one. A leader sends a map only after it has seen the node's signature.
- A bare claim stops nobody. Monitors that have been founded anew ignore a node whose signature does not fit their history, and send it no map.

**Tests.** `a_forgotten_epoch_is_known_as_such…` and `and_however_long_the_node…` in `state/tests.rs`; the simulator's `monitors::and_even_if_another_node…` and `or_the_whole_map`;
`a_bare_claim_stops_no_monitors…` in `tests/quorum/old_disks.rs`. All five failed before, the second with 5,000 changes of leader, and they are the first reproducers.
The stories that stop monitors in `tests/quorum` now show a genuine signature.

**Cost.** A hash of each delta. About 320 KB of state, and five bytes more for each epoch while a node is down. While no monitor answers, a node that is over 32 epochs behind
cannot catch up from another, as was already so with summaries.

**Limits.** At most 16,777,216 stamps are kept, so a node that is left down for longer than that proves nothing. Until a node that knows better speaks, nothing can tell.

**Attacked.** A primary missed 10 and then 40 epochs, just before every monitor stopped. A volume that was already open went on. One that had been opened meanwhile
[waited](monitor4-3-a-primary-had-nobody-to-ask.md). The stamps' bounds, and false stops after a restore, were only read.
