# path-3: a full cluster never merged a deleted snapshot, so overwrites failed

**Found by** the independent check of the path of a request at 62589170.

**How it showed.** The cluster filled while a volume had a snapshot. Twenty seconds after that was deleted, overwrites and trims still got ENOSPC.

**Cause.** To move a segment down takes a free one for a moment, and the merge asked for it as a tenant would.

**Fix.** Each node lends that segment from what it holds back for repair. It sees from the map's plans and its own index that a reservation is for a merge, so no message has changed. Until the merge has reached a chunk, its overwrites can still get ENOSPC.

**Tests.** `thin::in_a_full_cluster_it_can_overwrite_all_that_it_has`, in the simulator.
