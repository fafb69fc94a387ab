# mends1-1: a catch-up took a layer that was rolled back for a merged one

**Found by** the independent check of the fix 370ace29.

**How it showed.** A node missed a rollback, and the members lost their checksums. `accept-old` then brought back what had been rolled back, and the last good copy was gone.

**Cause.** The members lack a layer after a merge and after a rollback alike.

**Fix.** Bytes that no checksum proves are taken down only if the map's rewrites show that no rollback has left their layer behind.

**Tests.** `merges::a_layer_that_was_rolled_back_is_not_taken_for_a_merged_one`, in the simulator.

**Still open.** If a layer was merged and then left behind, or the map has forgotten the rewrites since it was written, what is kept for the operator is the lower layer's older block.
