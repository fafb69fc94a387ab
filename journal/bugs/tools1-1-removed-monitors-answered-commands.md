# tools1-1: monitors that a restore had removed confirmed orders

Found by an independent check of the operator's tools.

**How it showed.** They had been revoked, so no restored monitor told them that they were superseded. They elected a leader, which listed too few volumes, and confirmed a rollback that changed nothing.

**Cause.** A leader that heard no node answered all the same.

**Fix.** No node [vouches](../vouching.md) for them, so they refuse every command about volumes.

**Test.** `old_monitors_that_hear_only_a_node_as_old_give_nothing_out_whoever_leads`.

**What is left.** They can still answer `status`, and orders about nodes and credentials, if a client's file names them first.
