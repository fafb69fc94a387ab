# core2-5: a catch-up wrote another branch's bytes over a snapshot's last good copy

**Found by** the independent check of the core at 26b0c632.

**How it showed.** A node was away, and the others lost their checksums. After `accept-old`, a snapshot had bytes that were written after it. The fix of [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md) had caused it.

**Cause.** A higher layer that the members lacked was taken for merged, unless a rollback had left it behind. But a trim frees a layer of another branch too, and so does the deletion of a volume that has clones.

**Fix.** Unproved bytes are taken down only if the volume itself is known to read both layers (`Map::reads_both`). From format 9 on, the map lists the deleted volumes whose layers are kept.

**Tests.** `nor_is_a_layer_of_another_branch_that_has_been_trimmed` and `nor_the_top_layer_of_a_volume_that_has_been_deleted`, in the simulator's `merges`. They failed before the fix, but for core1-6, which was mended with it. The check's script failed before, and passes.

**Cost.** Where that is not known, what is kept for the operator is the lower layer's older block.
