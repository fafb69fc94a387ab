# leads-14, k-64: a restore undid a rollback that had been confirmed while no node was up

Found by the independent check of earlier leads at 62589170.

**How it showed.** A rollback and a deletion succeeded with every node stopped. After a restore, or after the monitors had all gone back, both were undone with no warning.

**Cause.** A restore learns of such orders from the nodes, and only a detach waited for one to hear.

**Fix.** A rollback, deletion, resize, rename, import, or change of sharing, grant or hosts is refused after 6.5 s if no node is in touch, and is confirmed only once a node has its map (`leader/receipts.rs`). One node is sent the map at once, and asked for a heartbeat. If the nodes fall silent in between, the error says that the order has been carried out and that a restore may undo it. A deletion is never refused, and ends that way instead, since nodes on a full file system may need it in order to start.

**Test.** `a_deletion_is_confirmed_only_once_a_node_has_heard_of_it`.

**Cost.** Those orders take one or two more round trips to a node, and need one to be up.

A node reported a map before its disk had it, and other orders did not wait. [Receipts](k-64-an-order-was-confirmed-before-a-node-could-prove-it.md) have since replaced this fix.
