# tools-2: another cluster's backup was restored

**How it showed.** `monitor restore` took the backup of another cluster of the same size, and said "Restored". The monitors then listed that cluster's volumes, and every node ended.
An independent tester of the operator's tools found it. The tester also read that a node with no space left would give up the volumes whose numbers those monitors had deleted. Neither of us could make that lose data.

**Cause.** The inventories were compared with the monitor's credential, and nothing was compared with the backup. A node compared the monitors' checksum key with its disk's only after it had opened the disk.

**Fix.** An inventory carries a fingerprint of its disk's key, and a restore refuses a backup with another. The leader's permission to open a disk carries one too, and a node that has another ends with its disk unopened.

**Tests.** `a_backup_of_another_cluster_is_not_restored` and `a_node_leaves_its_disk_closed_under_monitors_of_another_founding` fail without the fix. The tester's script now passes.

**Cost.** One more field in an inventory, and in that message.
