# mends6-4: a confirmation outlasted a write or a start

**Found by** the [independent attempt on the records of saves](../checks/mends6.md).

**How it showed.** A shared volume was confirmed while a reader had it open, and then written, and an image was still restored. On a `<readonly/>` disk, one confirmation admitted the latest image and then an older one.

**Cause.** The monitors guessed from the volume's users whether the next guest would expect writes. A domain that only read used nothing up.

**Fix.** The hook says whether the disk is `<shareable/>`, and only such a disk is admitted after a write. A reader's start ends a confirmation, and its restore narrows that to the one image, so that a restore which fails can be tried again.

**Tests.** `a_confirmation_outlasts_a_write_only_for_a_guest_that_expects_it` and `a_reader_uses_a_confirmation_up`, which were written after the fix, and `attach/a-confirmation-outlasts-a-write-or-a-start.py`, which failed before it.

**Cost.** Format 9 has two more steps. A start takes one more round with the monitors for each disk that is only read.
