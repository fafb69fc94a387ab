# disks-3: a disk that read nothing right was called healthy and repaired

**Found by** the independent check of the store at 62589170.

**How it showed.** One disk garbled every read. `health` exited 0, and a dozen scrubs each said that they had repaired 12,288 copies.

**Cause.** The store knew that even its label read wrongly, but only a failed write made a disk faulty. A scrub counted a block as repaired once it had been handed to the journal.

**Fix.** Once a read has found the label wrong, the node writes it afresh and reads it each second (`store/src/blind.rs`). After ten wrong answers in a row the disk is faulty, as after a failed write: `status` says so, and it is recovered when it reads again.
A scrub counts nothing as repaired on such a disk. That recovery could also have formatted a disk that read as zeroes, and now never formats.

**Tests.** `misreads::a_disk_that_goes_on_reading_nothing_right_…` and the test after it, in the store. The simulator does not watch the label, since it has no recovery of a running node's disk.
