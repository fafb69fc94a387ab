# store-6: writes that waited for room kept their volume from being deleted

**How it showed.** A volume filled the file system beneath sparse disks, and its VM was killed. `volume delete` said that it was open, until its gateway was restarted.

**Cause.** A gateway keeps a volume until none of its writes can land any more, and the monitors took that for a volume in use. On real processes there was a second cause:
a dead NBD client's hang-up lay behind the writes that the gateway was not reading, so it counted as connected for another minute.

**Fix.** While a deletion waits, the leader asks each holder whether it has clients. One that has none says that the volume is *deserted*, and is then no obstacle (`gateway/src/desertion.rs`).
It goes on with its writes, since the deletion may yet be refused, and nodes refuse them once it has not. A client that comes afterwards waits until the gateway has attached the volume again,
so the monitors' log puts either the opening or the deletion first. A holder that has NBD clients sends each the first bytes of the reply that it is owed, which makes a dead one's kernel reset the connection.

**Tests.** `a_volume_whose_guest_has_gone_can_be_deleted…` was expected to fail, and now passes, with a clone too. `but_not_if_a_guest_comes_back…` tries 40 moments of the race, and `a_volume_whose_deletion_was_refused…` the way back.
`operators/sparse.rs` no longer restarts the gateway. It took 63 s without the probe, and now fails if it takes 50.

**Cost.** There are two new messages. If the deletion of a deserted volume is refused, its next opening needs the monitors, as most do.

**Attacked.** In `nor_while_any_guest_of_a_shared_volume…`, guests come and go at random on two gateways, among deletions and restarts of gateways and the leader. No open volume was deleted, and one is if the monitors ignore a second attach.
The gateway lets go of the writes afterwards, with a clone too. A dead NVMe host needs no probe, since the end of its controller closes its queues (`a_host_that_has_died_with_writes_waiting…`). Reloads and migrations were only read.
