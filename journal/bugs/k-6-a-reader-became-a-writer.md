# k-6: a reader of an attached volume could write after the detach

**Found by** the review of known issues at 62589170, and first shown by the check of attachments.

**How it showed.** A client read a block by the bare name beside an attachment's holder. The holder wrote it and was detached, and the client put the old bytes back.

**Cause.** A connection's right to write followed its door, which opens once the volume has no attachment.

**Fix.** A connection that has had the plain door of a private volume while an attachment's door was open for writing stays read-only, through reloads too. For one that connects again, see [mends3-2](mends3-2-a-reader-reconnected.md).

**Test.** `a_client_of_the_bare_name_that_has_stood_beside_an_attachments_writer_never_writes`. `a_holder_keeps_one_export…` had expected that write, and now expects it of a new connection.

**Cost.** Such a client must open the volume again to write.
