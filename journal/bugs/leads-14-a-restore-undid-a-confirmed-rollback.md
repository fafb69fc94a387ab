# leads-14, k-64: a restore undid a rollback that had been confirmed while no node was up

Found by the independent check of earlier leads at 62589170.

**How it showed.** A rollback and a deletion succeeded with every node stopped. After a restore, or after the monitors had all gone back, both were undone with no warning.

**Cause.** A restore learns of such orders from the nodes, and only a detach waited for one to hear.

**Fix.** A rollback, deletion, resize, rename, import, or change of sharing, grant or hosts is refused after 6.5 s if no node is in touch, and is confirmed only once a node has its map (`leader/receipts.rs`). One node is sent the map at once, and asked for a heartbeat. If the nodes fall silent in between, the error says that the order has been carried out and that a restore may undo it. A deletion is never refused, and ends that way instead, since nodes on a full file system may need it in order to start.

**Test.** `a_deletion_is_confirmed_only_once_a_node_has_heard_of_it`.

**Cost.** Those orders take one or two more round trips to a node, and need one to be up.

**What is left.** A node reports a map before its disk has it, so all nodes losing power within that one write, and the monitors their state, still undoes the order. The creation of a volume or a snapshot does not wait, since P39's tests make volumes that no node hears of. Nothing has been written since, if monitors that go back forget one unnoticed.
