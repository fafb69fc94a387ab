# attach-2: a memory snapshot was restored onto a newer disk

**Found by** the independent check of attachments at 62589170.

**How it showed.** A guest's memory was snapshotted, it synced five files and was saved, and the snapshot was restored. All five were gone.

**Cause.** An image's time was compared with the start of the saved run, so every image of that run passed.

**Fix.** The hook reports when the save itself began, from libvirt's record. If that is unknown, or the guest was running when it died during a snapshot, no image is vouched for.

**Test.** `neither_a_memory_snapshot_nor_an_image_in_a_pipe_passes_for_the_last_save`.
