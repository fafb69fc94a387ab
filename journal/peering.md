# Peering: where we left the starting design, and why

These were settled by working through counterexamples, and then checked in the simulator
([simulator.md](../docs/internals/simulator.md)).

**A no-op ends every peering.** The design commits the winner's tail as soon as all members hold it.
Suppose that entry A from interval 1 is committed that way in interval 3, and acknowledged to a
retry, and the primary then restarts on an older disk whose tail holds B from interval 2. Nobody else
has heard of the commit, B's interval is higher, and A is lost. Raft has the same hole and the same
cure: commit old entries only beneath one of the present interval. It costs one small journal record
for each group and interval, and it made three other things simpler. "Active" is just *the commit
point is in this interval*, on every member. A refusal such as ENOSPC is final, since no discarded
entry can come back. And a new interval fences an ended gateway, so most cold reads need no fence.

**A witness does not wait for reports.** It holds every acknowledged write, so a longer tail elsewhere
holds only unacknowledged ones, which their gateways will retry. Every failover and sidelining has a
witness for its primary, so fetching a winner's tail happens only after a restart.

**Two old disks.** The design trusts any two reports. Roll back two disks of a group and kill the
third, and it serves old data. Demanding a witness closes that, but then after a power cut with one
dead node a third of the groups wait for an operator. We kept the two-report rule and made old disks
show themselves instead: the monitor remembers how far each disk had come, from heartbeats, and each
gateway remembers how far each group had.

The promise check then rolled two disks back by only 0.2 s, less than a heartbeat, with the third node
dead, and read old data, twice over. With the gateway alive, that was our bug: we compared sequences,
and the new interval's no-op had made the old log long enough. Members now remember where their log
resumed. With every process restarted, only the third disk knows. We had let a group without a witness
wait 3 s for it, which is less than machines differ in booting; it now waits 20 s. A third run found
the way round that wait: one disk known to be old counted as the second report, was caught up from the
other, and its promotion made both witnesses. The primary now keeps the same wait itself. Waiting for ever
would close the gap, at the price of an operator after every power cut that kills a node.

A fourth found a new monitor dropping the third member in favour of a "witness" that had in fact
restarted and not yet said so. A verdict now waits for a heartbeat from a witness in each group.

That still left a gap: two disks rolled back by less than about 0.75 s, *and* the third away for over
20 s. The wait is now gone, and the two-report rule with it: see [markers.md](markers.md).

**A blank disk counts only when nobody else could come.** The design never counts it. But failover
takes milliseconds, so killing a cluster's processes one after another leaves many acting sets of
two. Replace one disk before starting again, and those groups would have one restarted member and
one blank, and would wait for ever for a report that nobody can give. Now they go on if every member
has answered, and still wait if one is down.

**Deleting a volume does not go through the log.** Volume ids are never reused and no gateway can
read a deleted one, so its chunks need no order. The map holds the deleted ids as runs, at most one
run for each live volume, and each node frees the chunks when it likes. That works in a stalled group
and on a full disk, and for a node that was away for a month.

**Running out of space.** We first meant to let members advertise their free space and have primaries
stop in time. With 130 groups on a small disk, the first writes in flight can exceed any margin, and
an entry that one member cannot take blocks its group's trims too. So the margin is now counted (two
slots for each group, and at most two unannounced first writes in each), and beyond it slots are
reserved beforehand. A first write to a nearly full or very small disk pays one more round trip.
