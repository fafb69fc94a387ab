# leads-4: an older image was restored after a plain `cp`, or with a slow clock (k-5)

**Found by** the independent check of untried leads at 62589170.

**How it showed.** Five synced files were gone in either way.

**Cause.** Any file passed that was newer than the saved run's start, by whichever clock.

**Fix.** In format 9 the file's time must lie within the last save, by the clock of the machine that wrote it. See [saved-images](../saved-images.md).

**Test.** `a_copy_of_an_older_image_is_refused_though_its_file_is_newer`.

**Cost.** The latest image needs `volume confirm` too, once a copy or `virsh save-image-define` has changed its time.
