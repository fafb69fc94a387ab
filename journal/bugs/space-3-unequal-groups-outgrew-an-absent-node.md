# space-3, space-4: unequal groups outgrew an absent node

**How it showed.** One primary's groups took 100 segments of an absent node that holds 124. The monitors went down, and the other primary went by its even share. The node could then not catch up. Nothing was lost.

**Causes and fixes.** There were four ways to take the same room twice.

- The shares assumed that groups are alike. The map now says how much of each disk is to be shared, and the leader lowers that whenever what is left of the shares would not fit (`monitor/src/leader/quotas.rs`).
  It does so for present nodes too, so the map that drops a node already has it. It raises it again once it knows that there is room.
- A primary's advance of 32 segments came on top of its share. It is now a part of it (`node/src/quotas.rs`).
- A new leader gave quotas before it had heard every size. It now waits for them, for at most a second.
- Once the node had caught up with its small groups, writes to those took the room that the large ones needed. Quotas now apply to all its groups until it has caught up with the last.

**Tests.** `and_however_unequal_its_groups_are` was the reproducer, and was expected to fail. It now passes with the same story. `or_were_before_it_left` has the skew arise while the node is present, and the writes meet a new leader. One or both fail if any of the four fixes is taken out.
`shares_are_whole_again…` and the unchanged `first_writes_beside_an_absent_node_hardly_wait…` show that a roomy cluster does not wait for its monitors.

**Cost.** The log has one more command. A disk that fills unevenly causes up to 32 more changes of the map. Beyond its share, a primary's first write after a pause waits for the leader's answer, and so for the monitors if they are down.
While a node catches up, first writes to all its groups count against quotas, and get ENOSPC if it would be full.

**space-4: what is left. Open.** The leader counts a group as at most about four times the median, so that a primary that lies cannot stop the others' writes. A tenant that chooses chunks of one group makes such a size true,
and outgrows the node even with the monitors up. `a_node_can_catch_up_though_one_group_has_nearly_all…` is expected to fail. No fix has been tried. A backup could confirm each size that is not believed.

Where the map travels in summaries, a primary does not know whether a node is behind in other groups, so the last fix does not apply. That was found by reading, and has no test.
Nor does a smaller share bind a primary before it has heard of it. A sixteenth of the disk is left for that, which covers a short delay, but not a primary that alone is cut off from the monitors.
