# stalls-1: one party's word of a stall can change many groups

**A primary's half of this bug is mended, and a gateway's is open.** P107 says that an accuser that is sick, or that lies, can only start probes and move a few primaries.
[The fix for stalled groups](quorum-3-groups-waited-for-a-verdict.md) broke that in two ways.

| who lies | what it could do | its test |
| --- | --- | --- |
| a gateway | move the lead of every group among its members, every 2 s | `a_gateway_that_lies_about_its_waits…`, which is expected to fail |
| a primary | have a healthy member left out of the groups that it leads, and start copies for them | `a_primary_that_lies_about_its_waits…` |

No data is lost, no group goes below two members, and no node is lagged or sidelined for it. The rate of changes is [bounded](../../docs/internals/monitor.md#groups-that-make-no-progress), and revoking the liar's credential ends them.

**Why a gateway cannot be held to a few.** P36 says that a gateway is served across a cut. Only the primary takes a write, so one that reaches a single rack of three needs
two thirds of all primaries moved (promises-7), and one that misses the largest rack needs over a third (quorum-3). Nobody else can vouch for it: the nodes hear nothing from a gateway
that is cut off, and a liar need only keep silent towards them. The leader sees the same in both cases, so any limit on the liar stops the honest gateway's writes. The old limit, a third of the nodes, was the cause of both bugs.

**The fix for a primary.** A member is left out at once only if it lags, or if another node has named it in the last 40 s, in any group. Otherwise the accuser gives up the lead, and all three copies stay.
If it was right, its successor names the same member. A node that is really stalled is named by many primaries at once, so that cure is as quick as before. One that only a single primary waits for takes a few seconds more.
A primary is still believed in a group that has no three sound members, where its word starts a copy. Two liars can still have a member left out.

**What bounds a gateway now.** A lane that has nothing open is not heard. To keep a lead moving, a liar must name every member in turn, which helps no honest gateway. So once a credential has named them all,
the wait for each change doubles after the sixth, up to 16 s. In three minutes a liar moved one lead 90 times, and now 13 (`but_it_moves_them_ever_more_seldom`, which failed before, as did `and_none_if_it_has_no_volume`).
A gateway that names fewer members is served as quickly as before. The cost falls on one that has long reached no member and then reaches only one: it may wait about 35 s more, unless its complaints move the lead first (`a_gateway_that_has_long_reached_no_node_…`).
The wait cannot grow further, since the first member would be forgiven, and lead again, before the third had been tried.

**Two other ideas do not help.** A member could be asked whether it has heard the gateway, but a liar need only keep silent towards it. That would pass the expected-failure test, whose liar happens to keep its links, and stop no real one.
Only groups that hold an open volume could count, but a volume with a few chunks for each group is in nearly all of them, and needs no space.

**What would mend the rest.** Members could pass a gateway's writes on to the primary, so that no lead need move for a cut. That is a second path for every write, on which a node speaks for a gateway.
We have not built it: the harm that it would prevent is a few milliseconds for each group, and a mistake in it could lose data.

**Why the fix stays.** Without it, one cut stops a gateway's writes for as long as it lasts. With it, a liar that holds a credential costs time.

**Attacked.** A lying primary named both backups, all three members, and each backup in turn, for 400 reports, and no other node was left out. A member that every primary fails to feed is dropped after 5 s, if only one group shows it.
A fault between one primary and one member stalled the group again and again, which is [gateway4-3](gateway4-fixes-that-cost-too-much.md). The argument about gateways was checked, and holds for one that has a large volume open.

**Attacked again.** The limit of 13 moves was tried with six seeds, and the first sixty groups of each moved exactly 13 times. So it comes from the timers and not from the dice, and has no slack.
