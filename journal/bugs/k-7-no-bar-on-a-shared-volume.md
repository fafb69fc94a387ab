# k-7: no bar covered a shared volume

**Found by** the review of known issues at 62589170, and first shown by the check of attachments.

**How it showed.** A lost qemu-io returned, and overwrote the block that its successor had written through another gateway.

**Cause.** A shared volume's writes barred nobody.

**Fix.** In format 9 a write by newcomers replaces the lost clients that can be recognised. See [replaced-clients](../replaced-clients.md).

**Test.** `a_shared_volumes_lost_process_is_replaced_by_a_newcomer_and_not_by_a_peer`.

**Cost.** A rightful sharer that is disconnected while a new one begins to write needs `volume forget-guests`. Attachments avoid that.

**Still open** if the old client's gateway is dead when the newcomer arrives, as in the first script. That client counts as present until the arrival has ended its gateway, which is after the newcomer's report. The fix to try is to send that report only once the other lanes have made way.
