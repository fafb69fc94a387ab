# tools3-3: a restore did not say that it doubted every new name

**Who found it.** The independent check [tools3](../checks/tools3.md).

**How it showed.** A restore lost an order that had made 65 volumes. A new volume was then rolled back, and the only gateway refused it.

**Cause.** Any new name may be a lost one that an old VM still asks for, so the bar is right. But only the runbook gave the remedy, and it did not say that a rollback bars every gateway.

**Fix.** The bar stays. In that case the restore's answer explains it and names `volume forget-guests '*'`, and the runbook is corrected. `status` does not repeat the advice.

**Test.** `a-restore-bars-a-new-volume.py`. The check's own script made its volume before it ran `forget-guests '*'`, which covers only later ones, and so still meets the bar. This one follows the advice in order.

**Cost.** None.
