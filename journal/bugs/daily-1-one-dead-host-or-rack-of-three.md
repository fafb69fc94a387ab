# daily-1: one dead host or rack of three gives ENOSPC on disks that are mostly empty

Found by the independent check of daily operation at 62589170.

**How it showed.** Three hosts of six disks were 19% full, and one was killed. Five of its disks were "rebuilt elsewhere", which could only mean onto the sixth. All of 40 first writes then got ENOSPC. Three racks did the same, and `node sideline` of a host nearly did.

**Cause.** The monitors asked for one node at a time whether the rest had room, and counted its dead neighbours among the rest. Room is kept for a home that is away, and those homes were full.

**Fix.** A node is rebuilt only if the data fits without every node of its failure domain that is away (`check_room_for_rebuild`). Absent nodes of other domains still count, or a second death would hold up the rebuild of the first.

**Test.** `a_dead_hosts_disks_are_not_rebuilt_onto_each_other`.

**Cost.** For `node declare-lost` the rule needs format 9.
