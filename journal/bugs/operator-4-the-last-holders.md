# operator-4, operator-13, operator-14: a group's last holders were miscounted, and could be removed

**How they showed.** With all three members of a group down, `status` said that it was on two copies, and advised blank disks (operator-14). After `declare-lost`,
`node remove` then forgot all three, and their intact disks were turned away for good (operator-4). With no node running at all, `status` showed every one as up (operator-13).

**Causes.** Groups with one live member were counted, and those with none were not. `remove` let any lost node go. And a node was shown as down only after five
seconds of silence under one leader, while a leader that heard nobody handed over every five seconds.

**Fix.**

- `status` has `groups.no_copy` and `disks_to_keep`, and says first of all to keep those disks. It suggests a blank disk only while every group has two live copies, and none waits for a node.
- `remove` refuses a member, or the last one dropped, of a group that has no live, current member. The refusal names `node salvage`, which does give data up, and says so.
- A node is up only if this leader has heard it. A new leader holds `status` back for up to 1.2 s while it has yet to hear them all.
  It no longer hands over for silence alone ([monitor-1](monitor-1-a-leader-cut-off.md)).

**Tests.** The three of `protocol/last_holders.rs` in the simulator, each of which fails without its fix. The three reproducers no longer show their bugs.

**Cost.** To be rid of a group's last holders, an operator must start them on blank disks and salvage. While no node at all runs, `declare-lost` is still refused, and now says why.
