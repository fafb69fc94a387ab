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

A log keeps its last 32 gaps, since a checkpoint must hold them all. So a gateway must send the group some request before its members have restarted 32 more times without being caught up.

**Still open: the gateway is gone too.** `forgotten::the_loss_is_noticed_though_the_gateway_has_forgotten_too` is expected to fail, and no fix is possible. Take two runs that end in a power cut of all the members. In one, a write is acknowledged just before,
and every member's disk forgets it. In the other, it is never sent. Only the gateway and its guest know which run it was, and the gateway does not return. All that is left is the same in both, so the group must do the same in both.

- If it serves, it gives old data in the first run. If it waits, it waits after every such power cut, for an operator who cannot know either and can only tell it to serve.
- To have the gateway keep its proofs in a file does not help, since nobody can read that while it is gone.
- To have it tell the monitors afterwards only shortens the time, which the members' heartbeats already hold to 0.75 s. To tell anybody before the acknowledgement makes that party one more member, and the same two runs exist once its disk forgets too.

**Attacked.** Splits, salvage, retried writes and each change of `resumed` were read for a proof that convicts a sound copy, and in 2,000 seeds none convicted a witness.
Two stories broke the fix, and both are mended: [stalls2-1](stalls2-1-a-proof-outlived-its-write.md) and [stalls2-5](stalls2-5-a-proof-came-too-soon.md). A restore of the monitors was not tried.
