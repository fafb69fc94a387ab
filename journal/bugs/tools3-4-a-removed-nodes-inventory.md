# tools3-4: a restore did not say that an inventory was of a removed node

**Found by** following a lead of [an independent check of the operator's tools](../checks/tools3.md).

**How it showed.** The node had been removed before the backup. The restore said only that the inventories must be of two or more different nodes of the backup's cluster.

**Cause.** It noticed only that it had taken in fewer nodes than it was given.

**Fix.** It names the node, and says to leave its inventory out. The test is `the_inventory_of_a_node_that_the_backup_has_removed_is_refused_by_name`.

**The lead itself loses nothing.** A node that was removed after the backup is a member again, and cannot start. That was run once with a node that had been drained alive, and once with one that had been declared lost.
Both times the volume read its latest bytes, every group had three copies, and `node declare-lost`, a drain and a removal made the cluster healthy. `status` advises a restart first and a removal second. The runbook now names the case.
