# operator-2, operator-7, operator-8, operator-10 and store-3: disks were taken on the strength of their names

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| operator-2 | `join --all-disks` took a tenant's attached volume | it did not look at the transport, and QEMU takes no lock | it leaves every drive that is reached over a network, and every one that a process has open. A Ballast volume that is named needs `--force` |
| operator-7, store-3 | `up --force`, repeated after the names had changed places, formatted the cluster's own disks | `--force` erased any store, and went to every node | nothing erases a store of the same cluster until the monitors say that its node is removed. `up` passes the flag only to new nodes |
| operator-8 | after a reboot a node formatted another drive, and its user owned the system disk | the link kept the kernel's name, and whatever looked blank was formatted | the link goes through `/dev/disk/by-id`. The configuration records the drive's identity, and the daemon formats no other. The unit checks the disk before it changes the owner |
| operator-10 | a removed node wrote over its disk's new partition table | the second root outlives one, and the store opens before the monitors are asked | a node notes its removal in a file, and never opens the disk again. Any node refuses a disk that bears another program's signature |
| operator-R, in part | `up --disk NEW` replaced a node's disk without a word | the argument overwrote the plan | it is refused while the old disk holds the store and the new one does not |

A zeroed file, or the node's own drive zeroed, is still formatted with no command. A removal is not marked on the disk, which may be the last copy of something.

**Tests.** `no_drive_that_is_reached_over_a_network_is_found` in `drive.rs`, and the tests of `operators/disks.rs`. Each fails without the fix.
The reproducers all find the disks unchanged, and that of operator-2, with a real `nvme connect`, finds no drive to take.

A node that was down when it was removed still wrote once to a disk that had since been used raw. That was [operator-10b](operator-10b-a-node-asks-first.md).

**Cost.** A blank drive in a dead one's place needs a line in the node's configuration, which the refusal prints. A node reads seven more blocks as it starts.

**Attacked.** Nodes of `up` on files, links, loop devices and FUSE files were run again on zeroed, older and replaced disks. A new loop device was refused, which is
[operator2-1](operator2-1-a-new-zeroed-device.md). Real `mkfs` programs were run over a store. ext2, ext4, XFS and swap were left alone, but Minix, BFS and swap with pages of 64 KiB
were written to. Such swap is now known, and tested. No list of signatures is complete, so that is more of operator-10b, and a node that was only stopped is open to it too. The check for open drives now has a test, `all_disks_leaves_a_drive_that_is_open_without_a_lock`.
