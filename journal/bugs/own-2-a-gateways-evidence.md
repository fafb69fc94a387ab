# own-2, recent-2: a gateway's evidence stopped only that gateway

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

**An idle gateway kept its proof to itself.** It showed it only with its next request to that group. Meanwhile other gateways were served from the old disks, and if it ended first, the loss was never noticed.
A lane now sends a `Reminder` with its proofs to each node that restarts. `an_idle_gateway_shows_its_proof_unasked_…` failed before.
The stories in which a proof comes late now lose those reminders on the way.

**The group did not wait for a reminder,** and a lost one was not repeated. It is now repeated until answered. A node's welcome lists the lanes that hold each volume or have just given it back, and the node refuses other lanes' reads of that volume, and its diffs,
until each has been heard or ended, or 10 s have passed. It does so after every start, so that a second restart does not end the wait. Writes do not wait, since they give no old data.
`another_gateways_read_waits_…` and the two stories after it failed before. `a_dead_gateway_delays_…` shows the cost: where all of a group's members have just started, a silent gateway delays reads of its own volumes for 10 s, and of no others. `status` says so.
A welcome grows by a few bytes for each open volume, and each lane that has had a volume sends one message to each node that starts.

**A reload or a crash lost the proofs.** Each lane now appends them to a file in the host's memory before its guests hear of the writes, and every lane of the next process takes over all of them.
`a_gateway_hands_its_proofs_…` and the story after it failed before, and `guests/forgotten.rs` does the same on real processes. The promise check's play in which the gateway restarts now holds.
It costs one write to shared memory in each turn that ends a guest's write, which has not been measured. A position that a lying node has made up now outlives the gateway's restart too, until a `declare-lost` or a salvage, or until that file is removed.

**Any 32 restarts pushed the gap out.** Gaps that follow a proved restart, or a split, now go first. `the_proof_counts_though_its_gateway_is_unheard_…` failed before.

**A lane that reached no member was not heard,** though it reached the monitors or another node. After 1.5 s it now sends its proofs by way of the leader and of the node that it last heard. Nobody is trusted for that: a proof needs the primary's key, and a relay ends no wait.
And an idle lane that reached no monitor never learned of the restart, so a lane that has had no leader for 1.2 s now asks nodes for the map. The first two stories in `relays` failed before.
The third, of the idle lane, was not tried then. An independent check later stopped lanes from asking nodes for the map, and it and the second both read the forgotten block.
It costs three kinds of message, and one more question with each poll of a lane that has no leader. A carrier passes on at most 2,500 relays a second, and 500 for one credential, and beyond that it hears from each lane once in two seconds.
In a cold start of 48 nodes and 24 gateways nothing was relayed. With every reminder lost, the leader was sent 3,655 relays in 10 s. Forged and replayed ones changed nothing, and one gateway's flood kept no proof out. No fleet of full size was tried.
The stories that lose reminders now lose relays too, so that the proof comes as late as it did.

**Wall clocks chose who was waited for.** A lane that booted was told of the waiting nodes by the wall clock, so after a step they waited the full 10 s for it (`even_if_the_leaders_wall_clock_…` failed before). The leader now goes by its own running time, and for its first 30 s names every node.
A step also made the monitors forget a volume that a lane had just given back, so that nobody waited for that lane. No gap between two such times now counts for more than 10 s of the 60 (`a_step_of_the_clock_…`, a unit test).

**A gateway took its proof with it, long after the cut (recent-2).** Found by an independent tester of the newest fixes, on real processes. A proof was offered only to a node that had already restarted.
So a gateway that talked to the monitors for 20 s of the outage, and was then stopped, rebooted or cut off, left nothing behind. One that reached only monitors that do not lead never learned of the restart, though this page and a test said that would do.
And a gateway that had read the write had no proof at all, so its guest read the new block and then the old.

The tester suggested that a lane hand its proofs over once its map shows the members down. We built that, and it failed where it matters most: a leader that hears no node declares none down.
So the leader asks. Once it has heard no member of some group for 1.5 s, it takes each lane's *deposit*, keeps the latest proof of each group in the monitors' state, and shows it to each member in its welcome.
A lane that reaches only other monitors offers all its proofs through one of them. And the answer to a confirmed read, as every read of a shared volume is, carries the member's commit point with a proof.

This gives a gateway no new power. The monitors check each proof and conclude nothing from it, and a member judges it as it does a reminder. A salvage or `declare-lost` voids deposits as it does all proofs, and a restore drops them, since it may undo a salvage.
A lane ignores a read's proof from before such an order.

The stories are in `deposits`, with `relays::a_monitor_that_does_not_lead_will_do`, which now cuts the lane off before the restart. Its old form follows it under another name. The stories that lose reminders and relays now lose deposits too.
Three stories of a gateway that has gone, that of the reader and that of the follower read the forgotten block without the fix. Others show that a write which was kept, given up or taken back stops no group, and that forgeries and a flood keep no proof out. The tester's five cases for these now pass, and so do 4,200 new seeds, of which 352 asked for deposits.

It costs two kinds of message, a field in each reply and welcome, and some 25 bytes of the monitors' state for each group that has been wholly silent. While one is, each lane is asked every 10 s.
A confirmed read costs a keyed hash, and a write to shared memory if the group has moved on, neither of which has been measured. The leader asks for at most 640 pages of 512 proofs a second, so a large fleet's lanes must outlive the members by longer.
A lane without a leader offers one page a second, so it may take longer than the members wait. No fleet of full size was tried.

**Still open: a new process that reaches no monitor** (also recent-2). If the gateway is cut off from every monitor before its deposit, and is then restarted, it shows the nodes nothing until it reaches one, though it could reach them.
`deposits::a_new_process_that_reaches_no_monitor_…` is expected to fail. A fix may be possible, and was not built. The process would have to keep the nodes' addresses, and show proofs that it has not judged.
But only the monitors can tell it that the whole cluster has been put back to a copy, and without that rule its proofs stop such a cluster (`they_stop_no_cluster_…`).
Nor does a leased read bring a proof. That matters only if a volume changes hands within 0.75 s of the write, and the writer's host then stops with the members. And a group keeps one deposit, so a proof that comes too late for one power cut may give way to that of the next.

**Still open: the gateway is not heard.** A silent gateway cannot be told from a dead one, so to wait for it without a limit would let any dead gateway stop its volumes for ever. After the wait others are served until it is heard.
`nor_once_the_members_have_given_up_…` shows that, and `no_old_data_is_read_once_…` shows it after a takeover. Both are expected to fail.
Nor can any limit on the gaps be done without, which `and_through_as_many_power_cuts` shows, and is expected to fail.
A forgotten write leaves no trace of its gateway on the disks, so it could lie in the gap of any power cut. To judge its proof the log must know where it stood at that one, and with tenants writing in between, no such place follows from the others.
So an exact answer takes room for each power cut, in every checkpoint. To believe a proof that is older than the gaps would let a gateway stop a sound group by keeping one.

We built a wait that lasts until the monitors end the gateway, and it failed. They end a lane that holds a volume only when another wants that volume, so a dead gateway stopped the readers of a shared one for good, and the takeover read old data as before.
To end silent lanes sooner would only move the limit. Take a gateway that is cut off from everybody after an acknowledgement, and one that dies just before it sends that write: once the disks have forgotten, nobody else can tell the two apart, and the second must not be waited for.
The same holds for any proof that takes longer than the wait: because few nodes of many can be reached and the lane has yet to find one, or because the rations are spent, by five hostile gateways or by a whole fleet that reaches no member.
No carrier can pass on without limit, and until a proof arrives the members cannot tell its lane from one that has none and keeps silent. To wait without a limit for a lane that renews its lease would let a liar stop volumes that it has given back. More routes or larger rations would only move the limit.

**Still open: the gateway is gone too.** `forgotten::the_loss_is_noticed_though_the_gateway_has_forgotten_too` is expected to fail, and no fix is possible for a gateway whose host ends with the members. Take two runs that end in a power cut of all the members. In one, a write is acknowledged just before,
and every member's disk forgets it. In the other, it is never sent. If nobody else has read it, only the gateway and its guest know which run it was, and the gateway does not return. All that is left is the same in both, so the group must do the same in both.

- If it serves, it gives old data in the first run. If it waits, it waits after every such power cut, for an operator who cannot know either and can only tell it to serve.
- To have the gateway keep its proofs in a file does not help, since nobody can read that while it is gone.
- To have it tell the monitors afterwards, as it now does, shortens the time by which it must outlive the members to about 2 s, and cannot make that nothing. To tell anybody before the acknowledgement makes that party one more member, and the same two runs exist once its disk forgets too.

**Attacked.** Splits, salvage, retried writes and each change of `resumed` were read for a proof that convicts a sound copy, and in 2,000 seeds none convicted a witness.
Two stories broke the fix, and both are mended: [stalls2-1](stalls2-1-a-proof-outlived-its-write.md) and [stalls2-5](stalls2-5-a-proof-came-too-soon.md).

**Attacked again.** The argument from two runs was checked independently, and holds, but only for a gateway that ends with the members. Its test did not fit it, since the gateway outlived the power cut by five seconds, which led to the reminders. It now ends before the members return.

The two changes to the stories were checked independently. Losing the reminders keeps each older story as strict as it was: its steps and assertions are the same, and the proof still comes only with a request.
With reminders, the members would be convicted before the restart, move or split that the story is about.
The story in which the gateway is gone asks more than it did, since no gateway is left to help, and now fits the argument from two runs. The old form is not lost: it is the first case of `an_idle_gateway_shows_its_proof_…`, which must pass, and also checks `status`.

A feed that overwrites a learner's gaps was read for a false conviction, and none was found: each gap lies between two neighbours in the committed log.
A restore with `--forget-missing` may give writes up, and yet left their proofs good, with which a gateway could stop the restored group. It now voids them, as `declare-lost` does (`gateways_proofs_are_void_only_if_a_node_is_forgotten`, a unit test, which failed before).

The reminders were attacked as well. All the nodes of clusters of 9 and 48 lost power 24 times, busy and idle, and came back one by one. Every group became clean, and with 48 nodes the reminders were at most a fifth of the messages and 4% of the bytes.
Forged ones, and real ones replayed by another gateway after a split, changed nothing (`nor_does_a_reminder_that_is_forged…`).

**Attacked a third time.** The wait had two faults, [proofs-1 and proofs-2](proofs-1-who-waits-for-a-writer.md), which are mended. With every gateway alive, no restart of one member or of all three in turn delayed a read by more than 52 ms in the simulator, with or without summaries.
Both tests on real processes fail if the lanes are not given the files' proofs. A cluster that is put back to a copy from before its gateway started is not stopped (`they_stop_no_cluster_…`, which hangs without that rule).
By reading, one that is put back to a copy from the same life of a gateway is stopped until a salvage, since acknowledged writes are then really gone. Only the gateway's own user can write the files, and a proof in them convicts no copy that has the write. No fleet of full size was tried.
The argument about gaps was checked, and holds for any fixed room. If nodes refused the writes of lanes that they had not heard, a log would need gaps only for each unheard lane, but there is no limit to those either.

**Read again** with the [reaches](../reaches.md). The argument from two runs holds only where no disk or host has a trace of the write. One member's marker and a damaged disk were such traces, and now count.
