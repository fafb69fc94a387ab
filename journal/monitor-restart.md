# A monitor that restarts: reports are not enough

**The problem.** Raft assumes that a member never forgets a vote or an entry, and we promise to survive a monitor
that comes back on an old or empty disk. The starting design had a rule, "only argued": ask a majority of the other
monitors for their terms and logs, then vote only in a later term and never for a log behind the best reported.

**It is wrong for five monitors.** A votes for B, and loses its disk. It asks C, D and E, who have not yet heard of the
election. Then C votes for B, who wins with A's forgotten vote; and A, D and E elect another leader for the same term.
The same schedule with an acknowledgement in place of the vote loses a committed entry.

`consensus/rejoin/model.rs` searches every schedule of two terms, three candidacies and one lost disk, in which any
message may arrive at any later time. It calls the real function that judges the reports.

| rule | three monitors | four | five |
| --- | --- | --- | --- |
| trust the disk | both failures | | |
| reports | safe (4,988 states) | | both failures |
| reports and lives | safe (5,472) | safe (59,595) | safe (1,088,485) |

With three, "a majority of the others" is everyone, so the candidate is always among those asked.

**Options.** Ask *all* the others: safe, but five monitors would then be no better than three after a restart. Have
those asked move to a new term: an election at every restart, and a candidate's term is not bounded by theirs. Give the
monitor a new Raft id and change the membership: that needs a leader, so a cold start deadlocks. Or number each start,
as Michael, Ports, Sharma and Szekeres do for recovery without stable storage.

**Lives.** We chose the last. A restarted monitor takes a number above any that the others know, and counts a report
only from one that has durably noted it. Every message carries the sender's table of these. C's vote now tells B
that A has restarted, and B stands down; a leader forgets what A had acknowledged, which TiKV's library needed
anyway. It costs a second round trip at start and a few bytes a message, and no election.

**Empty disks.** A report from an empty disk counts only once every monitor has reported. If all are empty, it is a new
cluster; nodes whose disks have been used are then refused, so wiping every monitor does not found a second cluster
over the first one's data.

**Wrong guesses.** The model's first version said that three monitors were unsafe too: its leader could send an entry
before having it in its own log, which no Raft does. Without merging states that cannot differ, five monitors did not
finish in three minutes; now the whole search takes about five seconds. And the model knows nothing of liveness: the simulator
found that when the monitor with the best log was itself emptied, the others waited for that log for ever. They now ask again.

**Two old disks of five.** This was left open at first: two old monitors reported for each other, and with two that had missed an
entry they outvoted the dead one that had it. Given a second lost disk, the model finds both failures under "reports and lives". Now
a report says whether its sender is *sound*, and only sound monitors make up the overlap, unless everyone has reported. The model
finds nothing against that. Its second monitor only reports, and never finishes rejoining; the simulator's stories do the rest.
[markers.md](markers.md) says how a monitor stays sound across a restart.

## The founder that came back empty

A review founded a cluster with one monitor, added two, and emptied the first while the others were silent for a second. Its file named
only itself, so it founded a second cluster and acknowledged a volume that vanished when the others returned. A disk from the time when it
was alone did the same. Our test had the others answer at once, and the simulator gave every monitor a file that named them all.

From the inside, a first start and a lost state are the same, so the difference must be kept outside the state.

| option | why not |
| --- | --- |
| listen for longer | any wait can be outlasted |
| note it in the marker | a new disk usually comes with a reboot |
| the monitor rewrites its own file | the file is read-only to it, on purpose |
| found only on an order that can be given once | it cures the empty disk and not the old one |
| **a lone monitor shares its vote only with one that its file names** | |

The monitor follows its file while it runs, and `monitor add` brings the copies in the cluster's directory up to date. A monitor that finds itself
the only voter on an unproved disk waits for those that its file names, unless it knows that they were removed. And a file that names an added
monitor never founds anything. We did not ask for this at every change of members, because replacing one of three would then need files copied to the other two.

## One of three dead, and another restarted

The rule asked a majority of the *others* even of a monitor whose marker proved its disk, so with one of three dead a restart cost the quorum. Such a monitor has
forgotten nothing, and Raft would let it vote at once. But a marker speaks for one host: the disk may have run elsewhere since, and an old copy come back to the host with the marker.
So it still asks, and goes on once a sound majority, itself included, knows of no later life. A life elsewhere began unproved, so half of the monitors noted it, and the two sets meet.

| how the monitor starts, in the model | three monitors | four | five |
| --- | --- | --- | --- |
| proved | safe (12,012 states) | safe (120,373) | safe (3,599,510) |
| old, with a marker that was left behind | safe (4,988) | safe (205,742) | safe (4,937,477) |
| old, with a seal that counts as a marker | both failures | | |

**Why monitors have no seal.** A seal is on the disk, and goes back with it. A stops and seals. C is dead. A starts on the seal's word, and commits an entry with B. B dies, C returns,
and A is rolled back to the sealed copy. A and C see just what they would have seen had A never run, and lose the entry. A node's seal is safe because a quorum of monitors remembers its
latest incarnation; here only B did. A seal that counted only once a majority of the others had answered would spare five monitors one case, two rebooted beside a dead one, and
would do nothing for three. We did not build that. So a reboot, unlike a restart, still needs `declare-lost` while one of three is dead, or `trust-disks`.

The model has no changes of members, and the rule opened a hole there: see [second-attack.md](second-attack.md).

## Smaller findings of the same review

**A floor that nobody could reach.** A monitor took its floor from an entry that only the leader had, and the leader died. `declare-lost` said "done" and changed nothing, since the floor was
already set. A monitor that is below its floor with no leader now goes on asking, and lowers the floor to whatever the rule would give afresh. It votes meanwhile. This replaces starting over
whenever another monitor began a new life, which was the same problem seen once.

**Down to one monitor.** Removals that arrived together were all judged against the same state. Seed 7018613 found that, and we narrowed the simulated operator instead of mending it. The leader now
proposes one removal at a time, and refuses to leave one monitor unless the order says so. The simulated operator piles removals up again.

**A detach that was overtaken.** The state remembers a gateway's last 1,024 detaches, and took any older one for done. It now also checks that the volume is released. An attach that is overtaken
in the same way was already safe: the gateway asks again with a new token.

**Snapshots in pieces.** We split any long message between monitors, not only Raft's snapshots, because a backup or a list of volumes that passes through a follower grows with the state too.
One piece is in flight at a time. Sending them all at once would have been shorter, but one loss would cost the whole state, and heartbeats would wait behind it.
