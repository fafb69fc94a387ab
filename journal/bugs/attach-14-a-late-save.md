# attach-14: a save that was reported late vouched for a changed volume

**Found by** the independent check of attachments at 62589170.

**How it showed.** A domain was saved while its gateway was stopped. A tool wrote within a second of the gateway's return, and the image was then restored.

**Cause.** Until the note of the save was passed on, the bare name led to the ended domain's door.

**Fix.** A newcomer to a bare name waits until that name's notes have been heard. Notes are repeated at once and then each second, however busy the socket is. A late save of a disk that had no attachment vouches for nothing.

**Test.** `a_write_that_comes_before_a_late_report_of_a_save_outdates_its_image`.
