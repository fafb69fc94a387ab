# attach-15: a replaced VM's image was restored in place of its successor's

**Found by** the independent check of attachments at 62589170.

**How it showed.** Both were saved to one directory, the replaced one last. The successor's five synced files were gone. mends3-7 is the same, with the replaced VM's memory snapshot.

**Cause.** An image's time had no upper bound.

**Fix.** In format 9 it must lie within the last rightful save, and within no other. See [saved-images](../saved-images.md).

**Test.** `an_image_is_admitted_just_when_it_has_seen_the_last_change_or_is_confirmed`.
