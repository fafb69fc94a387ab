# mends1-2: trims beside old masks freed nothing

**Found by** the independent check of the fix 9355cf76.

**How it showed.** A clone was trimmed and then flattened. Each segment in which its guest wrote a block and trimmed it again stayed allocated.

**Cause.** The store frees a segment that is all holes or all masks, and trims now left holes among the masks.

**Fix.** A trim of a layer with nothing beneath it covers its whole segment, if the rest has no bytes. The first fix freed such segments afterwards, and caused [core2-1](core2-1-a-zeroed-block-came-back.md).

**Tests.** `thin::trims_beside_the_masks_of_a_flattened_clone_free_their_segment`, in the simulator.

**What is left.** If the primary does not have the segment's checksums in memory, or another write to it is under way, the segment stays until it is trimmed again.
