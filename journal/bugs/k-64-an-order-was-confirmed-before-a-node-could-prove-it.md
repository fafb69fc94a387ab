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

**Settings, drains, weights, maintenance and sidelining were confirmed with no node up,** and a detach or a revocation was once a node with a failed disk had it in memory. They now fail in the same way, after five seconds, and are still carried out.
`a_setting_or_a_drain_is_not_confirmed_with_no_node_up` tests that. It takes the place of a test that was expected to fail, since no node can prove an order that none has heard.

**What is left.** Orders that it may take to start a node are confirmed without a receipt, because their commands must print a token or a credential, or go on to a next step in a script. They are those about monitors and credentials, `trust-disks on`, removals, salvages and `declare-lost`.
So is `isolation`, the switch for when nodes are wrongly kept out. It failed at first too, which broke the scenarios that set it while two nodes are frozen. The test that is expected to fail now sets that.
One domain is enough for a deletion, which may be what the others need on a full file system, and while every disk fails its writes a node's memory is. To undo one of these loses no data.
