# core3-1: a monitor whose log had rotted away voted as if it were sound

**Who found it.** The independent check [core3](../checks/core3.md).

**How it showed.** One bit of a table's name rotted in a stopped monitor's file. It started without its log, and made a quorum with a monitor that had missed a confirmed order.

**Cause.** By default redb verifies no page of a file that was closed in good order. Our checksums cover each record, but not which records there are.
There was a second way to the same loss. After a crash, redb takes a damaged last commit for a torn one, and goes back to the one before, though the monitor had acted on it. Only the marker could tell.

**Fix.** Every opening has redb verify its tree of checksums, which also covers each record's format byte. Every save ends with an empty commit, so both of redb's commit slots hold it before anything is promised.
The report also proposed keeping the log's end in `Promises`. That would change a format, and would go back together with the log.

**Test.** `no_rotten_bit_is_believed_after_a_stop` and `no_rotten_bit_is_believed_after_a_crash` flip each bit of the header, and 160 of each page in use. The file must read as it was written, or count as damaged.

**Cost.** A save takes two flushes instead of one, and a start reads every page in use. Neither was timed on a real disk.
