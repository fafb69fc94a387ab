# daily-1: one dead host or rack of three gives ENOSPC on disks that are mostly empty

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** broken promise. **It takes** one fault, which outlasts `rebuild-after`, or six times that for a whole rack.
- **Promises:** P35 (a dead failure domain's groups go on unaided), P20 and P52 (ENOSPC only in a full cluster), P51 (a rebuild is held back if domains would be too few) and P129.
- **What showed:** Three hosts of six disks were 19% full, and one was killed. Five of its six disks were "rebuilt elsewhere", which can only mean onto the sixth, also dead.
  What tenants could write fell from 535 MiB to nothing, and 40 of 40 first writes got ENOSPC, with the fullest live disk at 20%. That was so in 3 runs of 3.
  - Three racks of two hosts with five disks each, 47% full, did the same when a rack was killed (one run). Neither `maintenance begin` nor a longer `rebuild-after` ended it. The rack's return did.
  - Beneath a snapshot, 40 of 40 overwrites got ENOSPC too (one run). QEMU pauses a VM for that, and a vhost guest gets I/O errors.
  - `node drain` of the host is refused. After `node reweight` and `node declare-lost` of the last dead disk, writes went on, but `health` still said that the cluster was full (one run).
  - Where it stops short of ENOSPC, the return costs a rebuild, against P49. A host of four disks, started 2 s apart, copied 33 MiB of the 36 MiB stored, having missed 40 writes of 4 KiB (one run).
  - `node sideline` of a live host piles its data up in the same way. What could be written fell from 535 MiB to 97 MiB (one run).
- **Cause:** `monitor/src/planner/rebuild.rs:54` and `monitor/src/state/homes.rs:136` ask, for one node at a time, whether the rest have room. `homes.rs:55` counts the dead neighbours among the rest, so the domain seems to live on in them, and they become home to its groups.
  The quota for an absent home (`monitor/src/planner/quotas.rs:143`) then finds those disks full. The sum in daily-2 lets their share pass 90%, and even 100%.
- **A fix to try:** Put a node out only if the data fits, in three domains, without all the nodes that are away. `rebuild_obstacle` (`monitor/src/state/space.rs:48`) already asks that for `status`. Mending only the sum would still shrink the tenants' room to what the last dead disks hold.
- **Script:** `a-dead-host-of-three-gives-enospc.py`
