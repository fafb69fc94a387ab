# tools2-7: A restore ended running domains' attachments

**Found by** [the second check of the operator's tools](../checks/tools2.md).

**How it showed.** A domain ran on through a restore with no attachment, and another client overwrote its disk, in 3 runs of 3.

**Cause.** The backup knew an earlier boot of the hypervisor. The gateway's return was taken for a reboot, which ends its domains.

**Fix.** A restore forgets every machine's boot.

**Test.** `a-restore-ends-a-running-domains-attachment.py`, which showed the bug before the fix.

**Cost.** A domain that did end in a reboot during the restore keeps its attachment until it starts there again, or is detached.
