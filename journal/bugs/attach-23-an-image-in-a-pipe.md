# attach-23: an older image was restored through a pipe

**Found by** the independent check of attachments at 62589170.

**How it showed.** `virsh restore` of a named pipe let an outdated image in, and five synced files were gone.

**Cause.** An image whose time the hook could not find passed for the latest.

**Fix.** Such an image fits no save. Nor do several of different times that libvirt has open at once.

**Test.** `neither_a_memory_snapshot_nor_an_image_in_a_pipe_passes_for_the_last_save`.

**Cost.** An image in a pipe or on a block device needs `volume confirm`.
