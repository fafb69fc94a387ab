# tools-3: a restore believed inventories that were older than their disks

**How it showed.** Inventories were taken, the cluster ran on, and a later restore was given the same files. After a drain in between, 2 blocks of 64 read their older values. A snapshot that had been deleted came back with the volume's later bytes.
`status` said "Healthy". An independent tester of the operator's tools found it.

**Cause.** Monitors that have gone back are caught by a node that has seen a later epoch. A restore leaps past every epoch, and so hid the same evidence.

**Fix.** An inventory says which epoch its disk has seen. The restored state keeps, for each node until its next boot, the epochs and incarnations between that and the restore.
A node that has been there is not welcomed, and its signature of such an epoch [stops the monitors](own-3-each-epoch-has-a-stamp.md), which ask for new inventories. No disk that has run since its inventory is changed by then, though a node that has joined since, or has been down, [may have booted](restores-3-a-node-served-under-a-wrong-restore.md).
A restored group waits for all its members, so it can serve before that only if none of them has run, unless `trust-disks` is on or an operator gives one up.

The restore itself cannot tell, as it has only the files.

**Test.** `monitors_that_are_restored_from_outdated_inventories_stop_and_nothing_is_lost` fails without the fix. Both cases of the tester's script now pass.

**Cost.** One more field in an inventory, and in the monitors' state. Such a restore has to be made again.
