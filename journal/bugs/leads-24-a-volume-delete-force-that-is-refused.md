# leads-24: a `volume delete --force` that was refused had ended the VM's attachment

**Found by** the independent check of untried leads at 62589170.

**How it showed.** The deletion was refused because a snapshot was open, and the VM had lost its disk.

**Cause.** The command gave two orders, and the detach came first. So did `snapshot rollback --force`.

**Fix.** Both first look for an open snapshot, or a gateway that has the volume with no attachment. They cannot see a reader on the holder's own gateway, or one that comes meanwhile, and then say that the attachments have been ended. One order would have needed format 9, and could not have waited for the holder's writes before it decided.

**Test.** The scripts `a-refused-delete-ends-the-attachment.py` and `refused-force-ends-the-attachment.py`.
