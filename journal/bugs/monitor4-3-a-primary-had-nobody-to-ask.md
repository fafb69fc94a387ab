# monitor4-3: with every monitor down, a primary had nobody to ask for the map

**How it showed.** In the simulator, a volume was made and opened, and every monitor then stopped. One primary had missed the epoch that the volume's requests name. They waited until
a monitor was back, though open volumes are promised to go on (P39).

**Cause.** A node asked for the map only from a monitor, or from a node that had named a later epoch. This one was named by a gateway, which passes on no map.

**Fix.** While no monitor answers, such a node asks another acting member of the request's group (`node/src/held.rs`). What it is sent is checked as before.

**Test.** `monitors::so_does_one_whose_opening_a_primary_has_missed` failed before, and is the first reproducer.

**Cost.** While a node lacks an epoch and the leader owes it an answer, each of its questions goes to one node too.

**That left two cases.** A node kept only its last 32 steps, and none once the cluster used summaries. A [whole map](own-3-each-epoch-has-a-stamp.md) cannot stand in for them.
It does not show whose history it is, and with summaries it does not prove the receiver's own roles, on which reads and fences depend.

**Their fix** (`wire/src/steps.rs`).

- A node keeps each step until the leader says that every live node has it.
- With summaries, or with so many subscribers that news goes in rounds, the leader sends each signed step to three *archivists*, before any answer that names its epoch. They are the home of group 0, which every node knows.
- A node that is behind, and has had no leader for 1.2 s, asks one of them too. Steps come 32 at a time, and are checked as before.

**Their tests.** `however_many_epochs_it_has_missed`, with 40 and 500 epochs, was the expected failure. `and_in_a_fleet_that_uses_summaries` and `even_if_only_one_archivist_has_heard`, with 30 nodes, fail if the leader sends the archivists nothing.

**Their cost.** In a large fleet the leader sends three more messages for each epoch, with the changes of role that summaries leave out. While a live node is behind, others keep up to about 20 MB of steps.
That bound is 131,072 changes, or some 26,000 small epochs. A step that has reached no node that is still up cannot be passed on, and what needs it waits for a monitor.

**Attacked.** With summaries, a primary missed a split and a sidelining, and was taken across both by an archivist (`and_across_a_split_and_changes_of_role`). By reading, a node takes steps to keep only from a monitor, and from another
node only steps that are signed and lead on from its map, so a lying archivist can only withhold them. The sabotage patch `nodes-pass-on-the-map` still makes its scenario fail.

**Sent until acknowledged** (`monitor/src/archive.rs`). A step was sent to the archivists once, by the monitor that led when it was applied. Now they answer, and the leader repeats it every 250 ms
until they have, or until every live node has its epoch. Every monitor keeps its last 32 steps, and a new leader sends those. `a_step_that_the_archivists_have_missed_is_sent_again` and `even_by_the_next_leader` fail without that.
It costs the leader three small messages more for each epoch in a large fleet, and an election up to 96.

**Still open.** Writes wait for a monitor if a gateway names an epoch that their primary lacks, every monitor has stopped, and no archivist that is up and in reach holds a step on the way there. The last means that each of the three

- was cut off from the leader from that step until the monitors stopped, or lost its copy in their last 250 ms; or
- has died or restarted since it answered, for steps are kept in memory; or
- missed the step until its leader had gone, by when 32 more had followed it; or
- became an archivist after every live monitor had dropped the step.

`and_though_every_archivist_has_missed_the_step_too` shows the first, and is expected to fail.

**What cannot be done.** Take a step that reached no live process in any form. Then no gateway names its epoch, and no request waits for it by name. Suppose that one needs what it says, such as that a dead member is dropped.
To the live processes this run is the same as one in which the monitors made another step instead, and told it to nodes that are only cut off. So whatever they do in the first run they also do in the second, where to act
on a guess would give a group two primaries. They must wait.

That proof does **not** cover the expected failure, where the gateway and the backups have the step in a summary. A summary is not signed as such, so the primary cannot believe it from them. Two things could close that case, and neither has been built.
The monitors could sign what a summary says of each group. Or they could name no epoch to a gateway until an archivist has answered, which would make every opening and failover depend on three particular nodes.

**The resending was attacked.** The archivists still got a missed step when all their answers were lost, when 100 more steps had been missed, when every monitor restarted, and when the leader died after 20 more.
They did not when it died after 100 more, and that case has been added to the list above.
