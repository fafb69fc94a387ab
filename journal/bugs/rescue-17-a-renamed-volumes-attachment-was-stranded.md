# rescue-17: a renamed volume's attachment never worked after a restore

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** The restore said to rename the volume, and the attachment that it had revived forbade that.

**Cause.** No attached volume could be renamed.

**Fix.** A volume that a restore has set aside may be renamed once, though it is attached.

**Test.** `a_volume_that_gets_its_lost_name_back_keeps_its_doubt_and_its_attachment`.

**Cost.** It needs format 9.
