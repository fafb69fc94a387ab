# own-2: a gateway's evidence stopped only that gateway

**How it showed.** Every member of a group loses power and forgets its last write. The gateway that saw the acknowledgement was refused for ever, with no word
in `status`. Any other gateway, or the same one once restarted, was served from the old disks.

**Cause.** A gateway's word could be a lie, so a member did no more than refuse it.

**Fix.** An acknowledgement now carries the primary's proof, which no gateway can forge. A member that is shown the proof of a position that it lacks
marks its copy incomplete, on its disk, and passes the proof to the other members. The group then serves nobody, across restarts, and `status` asks for a current disk or a salvage.

**Test.** `forgotten::what_one_gateway_proves_stops_the_group_for_all_until_an_operator_acts`, in the simulator. It fails without the fix.

**Cost.** One more message between nodes. Such a group now waits for an operator, where it went on without its last writes.

**The proof was lost with time.** A member remembered only in memory where its log had resumed, so after a second restart the proof showed nothing. A split dropped the proof, and one that waited for peering was in memory too.

Each log now keeps its *gaps*: the places at which it went on after a restart (`old_disks/gaps.rs`). An earlier attempt stored the place at which an entry was appended, which peering could take back. A gap is noted only when the entry after it
commits, so it never changes. Gaps are in the journal and in checkpoints, go to both halves of a split, and come with every feed. A proof names the number of groups at its time, so it counts for its group's children and for no others.
A proof that waits is on the disk. Four stories in `forgotten` failed before: `the_proof_counts_though_…`, the two that follow it, and `a_proof_that_comes_during_peering_outlives_…`.
It costs two kinds of record, new fields in a feed's offer, and one more record in each group after a restart or a split.

A log keeps its last 32 gaps, since a checkpoint must hold them all. So a gateway must be heard before the members have restarted 32 more times without being caught up.
`the_proof_counts_though_its_gateway_is_unheard_…` shows that limit, and is expected to fail.

**An idle gateway kept its proof to itself.** It showed it only with its next request to that group. Meanwhile other gateways were served from the old disks, and if it ended first, the loss was never noticed.
A lane now sends a `Reminder` with its proof whenever a member restarts, if two of them have restarted since the acknowledgement. `an_idle_gateway_shows_its_proof_unasked_…` failed before.
The stories in which a proof comes late now lose those reminders on the way. It costs a new message, one from each lane to each such member for each group that the lane has written to.

**Still open: the gateway is gone too.** `forgotten::the_loss_is_noticed_though_the_gateway_has_forgotten_too` is expected to fail, and no fix is possible for a gateway that ends with the members. Take two runs that end in a power cut of all the members. In one, a write is acknowledged just before,
and every member's disk forgets it. In the other, it is never sent. Only the gateway and its guest know which run it was, and the gateway does not return. All that is left is the same in both, so the group must do the same in both.

- If it serves, it gives old data in the first run. If it waits, it waits after every such power cut, for an operator who cannot know either and can only tell it to serve.
- To have the gateway keep its proofs in a file does not help, since nobody can read that while it is gone.
- To have it tell the monitors afterwards only shortens the time, which the members' heartbeats already hold to 0.75 s. To tell anybody before the acknowledgement makes that party one more member, and the same two runs exist once its disk forgets too.

**Attacked.** Splits, salvage, retried writes and each change of `resumed` were read for a proof that convicts a sound copy, and in 2,000 seeds none convicted a witness.
Two stories broke the fix, and both are mended: [stalls2-1](stalls2-1-a-proof-outlived-its-write.md) and [stalls2-5](stalls2-5-a-proof-came-too-soon.md).

**Attacked again.** The argument from two runs was checked independently, and holds. Its test did not fit it, since the gateway outlived the power cut by five seconds, which led to the reminders. It now ends before the members return.
Two narrower fixes are left to try. A group does not wait for reminders, so another gateway can be served until one arrives, and a lost one is repeated only at the next restart. And a gateway that is reloaded or killed, on a host that stays up, could hand its proofs on.

The two changes to the stories were checked independently. Losing the reminders keeps each older story as strict as it was: its steps and assertions are the same, and the proof still comes only with a request.
With reminders, the members would be convicted before the restart, move or split that the story is about.
The story in which the gateway is gone asks more than it did, since no gateway is left to help, and now fits the argument from two runs. The old form is not lost: it is the first case of `an_idle_gateway_shows_its_proof_…`, which must pass, and also checks `status`.
No story yet shows the two narrower cases above, or a reminder that comes while a member is still down.

A feed that overwrites a learner's gaps was read for a false conviction, and none was found: each gap lies between two neighbours in the committed log.
A restore with `--forget-missing` may give writes up, and yet left their proofs good, with which a gateway could stop the restored group. It now voids them, as `declare-lost` does (`gateways_proofs_are_void_only_if_a_node_is_forgotten`, a unit test, which failed before).

The reminders were attacked as well. All the nodes of clusters of 9 and 48 lost power 24 times, busy and idle, and came back one by one. Every group became clean, and with 48 nodes the reminders were at most a fifth of the messages and 4% of the bytes.
Forged ones, and real ones replayed by another gateway after a split, changed nothing (`nor_does_a_reminder_that_is_forged…`).
