# k-7: no bar covered a shared volume

**Found by** the review of known issues at 62589170, and first shown by the check of attachments.

**How it showed.** A lost qemu-io returned, and overwrote the block that its successor had written through another gateway.

**Cause.** A shared volume's writes barred nobody.

**Fix.** In format 9 a write by newcomers replaces the lost clients that can be recognised. See [replaced-clients](../replaced-clients.md).

**Test.** `a_shared_volumes_lost_process_is_replaced_by_a_newcomer_and_not_by_a_peer`.

**Cost.** A rightful sharer that is disconnected while a new one begins to write needs `volume forget-guests`. Attachments avoid that.

**The first fix missed** a client whose gateway was dead when the newcomer arrived (mends6-1). That client counted as present until the arrival had ended its gateway, which was after the newcomer's report. The report now waits for the arrival, which costs a shared volume's opening one more round trip. `a_sharer_is_replaced_by_a_newcomer_that_comes_while_its_gateway_is_dead` shows it.

**The second missed** a newcomer beside an older client of its gateway. Each newcomer now has [a door of its own](../own-doors.md). `and_by_one_that_comes_beside_an_older_sharer` failed before that.
