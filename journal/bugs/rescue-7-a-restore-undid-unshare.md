# rescue-7: a restore undid `unshare`, `share` and `trust-disks off`

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** A second holder and a client of the bare name both overwrote an attached VM. A volume that had been shared refused its second VM.

**Cause.** Attachments were listed for the nodes, and sharing was not.

**Fix.** Sharing is listed, as are the losses of grants and of NVMe hosts. A restore turns `trust-disks` off, and says so. See [the gaps of a restore](../restore-gaps.md).

**Test.** `a_restore_gives_back_no_right_that_was_taken_away`.

**Cost.** It needs format 9, and covers only what happened after `upgrade finish`. These changes count towards the 4,096 that a backup may miss.

**What is left.** `failure-domain` is still the backup's. The restore says to check the settings.
