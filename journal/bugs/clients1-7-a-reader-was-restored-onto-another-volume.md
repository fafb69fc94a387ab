# clients1-7: a domain with a read-only disk was restored onto another volume

**Found by** the second independent check of clients and connectors at 62589170.

**How it showed.** A mounted file gave the bytes of a new volume of the same name, with no error.

**Cause.** Only writable disks were checked.

**Fix.** In format 9 a save is recorded for each volume that the domain reads. A snapshot is still not checked, since it cannot be confirmed. See [saved-images](../saved-images.md).

**Test.** `a_shared_or_read_only_disk_is_restored_only_onto_the_volume_that_it_was_saved_with`.
