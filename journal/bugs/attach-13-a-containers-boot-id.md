# attach-13: a container's new boot id lifted a bar

**Found by** the independent check of attachments at 62589170.

**How it showed.** A gateway's container was restarted with a boot id of its own, and a replaced VM on that machine overwrote its successor's block.

**Cause.** Any new id was taken for proof that all local clients and domains had ended.

**Fix.** The id is believed only if its file is on procfs. Otherwise the gateway has none, and its local clients count as remote ones do.

**Test.** `a_containers_own_boot_id_lifts_no_bar`. The test of a real boot now gets its ids from the kernel's `uuid` file.

**Cost.** In such a container a real reboot lifts no bar either.
