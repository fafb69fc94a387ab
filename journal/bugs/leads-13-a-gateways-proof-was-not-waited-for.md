# leads-13: old data was served while a gateway had proof of a later write

**Found by** the independent check of earlier leads at 62589170.

**How it showed.** Every member forgot a write in a power cut. Another gateway read the old bytes if the writer's was cut off, had lost the volume, had restarted without monitors or was unheard through 34 more cuts, and after `declare-lost` of an unrelated node.

**Cause.** The wait for a writer ended after 10 s, or as soon as it was ended. A log forgot its oldest gap. Giving anything up voided the proofs of every group.

**Fix.** From format 9 on, the map lists the lanes that must be heard, and only they or an operator end the wait. Gaps are joined and not forgotten meanwhile, and proofs are voided group by group. [The decision](../cautions.md) has the options.

**Tests.** Four stories that were expected to fail now pass, and `forgotten` has four new ones. Four others asserted the timer, and were ported. `a_dead_gateway_delays_…` keeps its steps and limits under `trust-disks`.
Two in `deposits` give the dead gateway up before they read, and `relays::a_relay_that_is_forged…` mends its cut first.

**Cost.** After a power cut of a whole group, a gateway that does not return stops reads of its own volumes until `ballast gateway declare-lost`. The monitors log one more entry every few seconds while volumes are being closed.
