# stalls-1: one party's word of a stall can change many groups

**This bug is open.** P107 says that an accuser that is sick, or that lies, can only start probes and move a few primaries.
[The fix for stalled groups](quorum-3-groups-waited-for-a-verdict.md) broke that in two ways.

| who lies | what it can do | its test, which is expected to fail |
| --- | --- | --- |
| a gateway | move the lead of every group among its members, again and again | `a_gateway_that_lies_about_its_waits…` |
| a primary | have a healthy member left out of the groups that it leads, and start copies for them | `a_primary_that_lies_about_its_waits…` |

No data is lost, no group goes below two members, and no node is lagged or sidelined for it. The rate of changes is [bounded](../../docs/internals/monitor.md#groups-that-make-no-progress), and revoking the liar's credential ends them.

**Why a gateway cannot be held to a few.** P36 says that a gateway is served across a cut. Only the primary takes a write, so one that reaches a single rack of three needs
two thirds of all primaries moved (promises-7), and one that misses the largest rack needs over a third (quorum-3). Nobody else can vouch for it: the nodes hear nothing from a gateway
that is cut off, and a liar need only keep silent towards them. The leader sees the same in both cases, so any limit on the liar stops the honest gateway's writes. The old limit, a third of the nodes, was the cause of both bugs.

**Why a primary is believed.** In promises-6 the starved members answered every probe, and load excused each complaint, so the primary's word was all that there was.
Moving only the lead does not help, since the next primary waits for the same member.

**What would mend it.** Members could pass a gateway's writes on to the primary, so that no lead need move for a cut. A member could be left out only once two primaries in turn have named it,
which costs a further wait, and has no answer for a group with one sound member. Neither has been tried.

**Why the fix stays.** Without it, one cut stops a gateway's writes for as long as it lasts. With it, a liar that holds a credential costs time and spare copies.
