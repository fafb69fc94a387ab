# daily-2: a dead host's rebuild fills the cluster, though `health` said that it would be held back

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

- **Class:** broken promise. **It takes** one fault.
- **Promises:** P51 (a rebuild is held back if a disk would end over 90% full) and N48 (the line "after a loss" is true).
- **What showed:** Four hosts of six disks had 76% of their room used. `health` said that the loss of h3 would not fit, and that "its groups would stay on two copies". When h3 was killed, all six of its disks were rebuilt.
  The fullest live disk reached 98%, what tenants could write fell from 116 MiB to nothing, and 40 of 40 first writes got ENOSPC. The script showed the bug in 3 runs of 3.
  With three disks on each host, two were rebuilt and the live disks ended at 90% to 94% (one run).
- **Cause:** `monitor/src/state/homes.rs:76` leaves a dead node's data out of the sum from the moment that it is put out, before any of it has been copied. So each node that goes out makes the next one seem to fit. `has_room_for` in `reserve.rs` avoids this very mistake.
- **A fix to try:** Reckon the data as three copies of the groups' sizes, not as the sum of what the disks hold just now. Judge the nodes that are away together, as for daily-1. Drains, weights and `df` use the same sum.
- **Script:** `a-dead-hosts-rebuild-fills-the-cluster.py`
