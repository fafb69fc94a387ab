# k-64, tools2-4, tools2-10: an order was confirmed before any node could prove it

The guarantees admitted k-64. The second independent check of the operator's tools found the other two.

**How it showed.** A new volume, a snapshot or a setting was confirmed, the nodes lost power, and the monitors all went back. Nothing noticed.
A snapshot was also deleted and made again while no node was up. After a restore its name meant the deleted one, and a rollback to it lost 256 of 256 blocks.
A rollback that only one node had heard of was half undone by a restore without that node.

**Cause.** [The earlier fix](leads-14-a-restore-undid-a-confirmed-rollback.md) listed the orders that must wait, and waited only for one node's heartbeat. A node wrote a signature down only with its next change.

**Fix.** Every order of an operator now waits for *receipts*: the word of nodes in two failure domains that their disks have the signature of a later map. An order that changes no map is followed by an epoch that changes nothing else.

**Test.** `monitors_cannot_go_back_past_a_confirmed_order_unnoticed`. The stories in which no node hears of a new volume no longer wait for its confirmation.

**Cost.** Each order takes a journal write on up to three nodes, and some take another entry of the monitors' log. That was not measured. No volume can be made or changed while only one domain is up. Format 8 waits only for heartbeats.

**One domain was enough for a detach or a revocation,** if no other answered within a second. An operator who is told that a VM is shut out acts on it, so those commands now fail, and say that the order has been carried out.
`no_right_is_said_to_have_ended_while_only_one_domain_has_heard_of_that` tests it.

**What is left.** While no node is up, orders about nodes, monitors, settings and new credentials are confirmed without a receipt, since they may be needed to start one.
Only the monitors can know of such an order, so nothing can show it once they have all gone back. `monitors_cannot_go_back_unnoticed_past_a_setting_…` is expected to fail.
One domain is enough for a deletion, which may be what the others need on a full file system. While every disk fails its writes, as on a full file system, a deletion is confirmed once a node has it in memory.
