# attach-5: after `volume confirm`, no write outdated an image

**Found by** the independent check of attachments at 62589170.

**How it showed.** An image was restored onto a file system that qemu-img had written after the confirmation.

**Cause.** A confirmation set the state that fits every image, and no write asked first.

**Fix.** In format 9 it is a record like any other, which a write outdates and a start uses up. See [saved-images](../saved-images.md).

**Test.** `an_image_is_admitted_just_when_it_has_seen_the_last_change_or_is_confirmed`.
