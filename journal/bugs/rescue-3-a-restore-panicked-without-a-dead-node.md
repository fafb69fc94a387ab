# rescue-3: `restore --forget-missing` panicked if the missing node was on leave

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** The restore ended with "the node exists" if the backup had been made while the missing node was dead.

**Cause.** A dead node keeps its leave. The restore took the node out, and then closed its leave.

**Fix.** Missing nodes are taken out after the leaves have been closed, as `node remove` does.

**Test.** `a_node_that_was_on_leave_in_the_backup_can_be_forgotten`.
