# attach-6: an image was restored onto a shared volume that had been made anew

**Found by** the independent check of attachments at 62589170.

**How it showed.** The restored guest spoilt another VM's file system, after a rollback too.

**Cause.** No image was checked on a shared volume.

**Fix.** In format 9 every one is. See [saved-images](../saved-images.md).

**Test.** `a_shared_or_read_only_disk_is_restored_only_onto_the_volume_that_it_was_saved_with`.

**Cost.** Without `<shareable/>`, another user's write outdates the image, as on a private volume.
