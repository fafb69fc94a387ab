# mends6-5: a domain that started under 0.3 kept no stranger out

**Found by** the [independent attempt on the records of saves](../checks/mends6.md).

**How it showed.** Another process overwrote the running guest's block after the upgrade.

**Cause.** Only a start noted a domain's clients, and without that note nobody was a stranger.

**Fix.** As for [mends6-3](mends6-3-one-read-during-a-domains-start-lets.md), QEMU is recognised whenever it connects or comes through a reload. Until then, a process that is seen not to be it only reads.

**What is left.** A client on TCP can still write between a restart into this release and the return of such a domain's QEMU. A reload leaves no such gap.

**Test.** `attach/a-domain-started-under-0.3-keeps-no-stranger-out.py`, which failed before the fix.
