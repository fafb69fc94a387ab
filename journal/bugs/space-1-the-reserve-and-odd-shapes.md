# space-1, space-2: the reserve in clusters of odd shapes

**space-1: a drain or a rebuild filled the cluster for tenants.** Five nodes were 70% full, and one left. The other four were then 88% full, which a drain allows, but still kept 17% of each disk.
So every first write got ENOSPC. `status` said only that the disks were too full to keep 27%, since that warning hid the one that names the limit and `keep-room`.

A larger reserve waited for room, but the old one never gave way. Now, as a node begins to leave, the reserve becomes the largest that leaves tenants 5% of every disk, and `status` gives both warnings.
`nor_does_a_rebuild_or_a_drain…` and `status_says_why_a_disk_is_full_early_though…` both failed before. The cost is that such a cluster may fill further, and so have less room if two more nodes die. `status` says so.
A reweighting does not lower the reserve. A dead node's data is counted until the node is removed, so a later departure may lower it more than it need.

**space-2: on unequal disks the reserve fell short, and nothing said so.** It is at most 27%. With three equal disks and one of a third of their size, two deaths left 59 groups waiting for room, while `status` said that room was kept for them.
It now says how much would have to be free, once less is. `status_says_when_the_disks_are_too_unequal…` tests that.

Lifting the limit was tried, and no group then waited. But the reserve was 70%, and the four nodes held 340 chunks, where the three large ones alone hold 990. No less would do, since the small disk must hold everything if two large ones die.
Adding a node must not take two thirds of a cluster away, so the limit stays, as a part of promises-11a. `no_group_waits_though_the_disks_are_that_unequal` is expected to fail.

**Attacked (space-1).** A reserve that has given way to a rebuild comes back once the node does (`the_reserve_comes_back_with_a_node_that_was_being_rebuilt`). By reading, only a drain or a rebuild lowers it in this way, and a short absence does not.
