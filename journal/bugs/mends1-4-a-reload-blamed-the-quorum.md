# mends1-4: a reload was refused for want of a quorum that was there

Found by an independent attempt to break [vouching](../vouching.md).

**How it showed.** With every node down and a new leader, a gateway logged "the monitors have no quorum".

**Cause.** A leader for which no node has vouched leaves gateways unanswered. The refusal is right, since the next program could open nothing.

**Fix.** The message names both causes.

**Test.** None, since only words have changed.
