# mends1-2: trims beside old masks freed nothing

**Found by** the independent check of the fix 9355cf76.

**How it showed.** A clone was trimmed and then flattened. Each segment in which its guest wrote a block and trimmed it again stayed allocated.

**Cause.** The store frees a segment that is all holes or all masks, and trims now left holes among the masks.

**Fix.** The store reports such a segment. A primary that has lately trimmed that layer, with nothing beneath it, frees the segment by an entry.

**Tests.** `thin::trims_beside_the_masks_of_a_flattened_clone_free_their_segment`, in the simulator.

**Still open.** If the primary changes just after the trim, the segment stays until it is trimmed again.
