# A rightful domain waited for ever for its dead source

**What happened.** While any other gateway is barred from a name, a migration's target may hold a guest that has been replaced. So it writes only once the rightful
source has said that it has departed. If the source's host died just after the hand-over, that word never came. The guest's writes waited, and the only way out was
to destroy it. Found by reading, and shown on the monitors' state machine.

**Cause.** Nothing else cleared the doubt, not even `volume forget-guests`. That is right, since the guest on the target may be the very one that was barred.

**Fix.** `volume confirm NAME` clears it on the operator's word. It does not while the volume has a suspended attachment, because the operator is then answering a
restore's question. Ballast cannot decide by itself: a silent owner looks the same whether it was this guest's source or its successor.

**Test.** `a_target_that_may_be_stale_and_whose_source_has_died_writes_once_it_is_confirmed` fails without the fix.
