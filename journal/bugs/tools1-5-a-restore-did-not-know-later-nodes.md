# tools1-5, tools1-6: after a restore, `node remove` revoked nothing, and a running node had "never started"

Found by an independent check of the operator's tools.

**How it showed.** The first showed for a node that had joined after the backup, and the second for one that had joined again under its old name.

**Cause.** A restore took such a node into the map, and not into the record of members.

**Fix.** An inventory has the serial number of the node's certificate. The restore records that, and gives the name to the node's present number.

**Test.** `a_node_that_has_joined_again_since_the_backup_is_on_record_with_its_certificate`.

**What is left.** Gateways and people give no inventory, so their later credentials can still be revoked only by serial number.
