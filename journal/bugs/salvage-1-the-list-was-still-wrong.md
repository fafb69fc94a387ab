# salvage-1, salvage-2, salvage-3, salvage-4, salvage-5, salvage-6: `status` still listed a worse disk first

An independent tester found these while trying to break the fixes of [restores-1](restores-1-a-salvage-after-a-restore.md) and [restores-4](restores-4-a-half-built-copy-was-salvaged.md).
In each, no member of a group had a current copy, and following the list lost every write since the older image.

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| salvage-1 | A disk that had been rebuilt since its node last started did not count as put back. The fix of restores-4 caused this. | The mark that tells one moved on only after a boot that had been judged current. | It moves on whenever the node has caught up. | `a_disk_that_was_blank_when_its_node_last_started_can_be_put_back` |
| salvage-2 | A current disk that was put back after a restore was listed last. | The restore's order described the disks of the inventories. | A disk from an earlier life than its node's inventory counts as put back, and comes first. | `a_disk_that_is_put_back_after_the_restore_is_the_best` |
| salvage-3 | A node that was being rebuilt at the time of the backup was passed over. | The backup still called its disk blank. | The restore forgets that. | `a_node_that_was_blank_in_the_backup_can_be_the_best` |
| salvage-4 | After a salvage that its node never carried out, the order was gone. | It was cleared when the salvage was ordered. | It is cleared once the group has been active. | `the_order_of_remnants_outlasts_a_salvage_that_is_not_carried_out` |
| salvage-5 | Long after a restore and a salvage, any image from before them counted as put back. The fix of salvage-2 caused this, and another independent tester found it. | Nothing ended that rule when the node caught up. | No disk counts as put back at the first boot after its node has caught up. | `but_not_once_its_node_has_caught_up` |
| salvage-6 | So did a disk that had been replaced long before, with no restore. That tester found this too. | The same. | The same. | The same. |

Each test fails without its fix, and the testers' six scripts now pass.

The tester also read that a copy which is half removed would rank as a whole old one. It now counts as unfinished, as `a_large_group_is_removed_in_steps…` checks. Nobody showed that on real processes.

**Cost.** After a restore, an older image that is put in place of an inventoried disk is listed first too, since nothing tells it from a current one.

This list has been found wrong four times running, so treat it as advice: copy the disks before a salvage if you can.
