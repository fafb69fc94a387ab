# steps-2: an image from release 0.2 was restored onto a newer disk

**Found by** the independent check of upgrades and reloads at 62589170.

**How it showed.** A domain was saved under 0.2, its volume was written after the step, and the old guest resumed.

**Cause.** A converted volume fitted every image.

**Fix.** In format 9 it fits none. Format 8 cannot tell that state from a confirmation, so there the leader refuses the image unless it has itself heard a `volume confirm` since the volume was last opened. See [saved-images](../saved-images.md).

**Test.** `neither_a_late_save_with_no_attachment_nor_an_earlier_format_admits_an_image`.

**Cost.** An image from before `upgrade finish` needs `volume confirm` after it.
