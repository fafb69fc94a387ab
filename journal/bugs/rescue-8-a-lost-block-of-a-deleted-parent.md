# rescue-8: a lost block of a deleted parent left the cluster "Healthy"

**Found by** the independent check of the tools for disasters at 62589170.

**How it showed.** A clone got EIO, while `status` listed nothing and `health` exited 0.

**Cause.** `status` named the volume that owns the chunk, whatever the layer, and dropped a block whose owner had no name.

**Fix.** The planner works out every volume, snapshot and clone that has the layer (`monitor/src/planner/lost.rs`). It asks their primaries which of them have written the block since, and names the rest.
In format 8 it cannot ask, and names them all. To name only the snapshot would have been simpler, but would not tell an operator which tenants get errors.

**Tests.** `damage::status_names_just_those_that_read_a_lost_block`, in the simulator, failed before the fix.

**Cost.** While a block of a snapshot is lost, each view of it costs one question a second.
