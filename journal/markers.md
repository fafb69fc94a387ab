# Proving that a disk has not gone back

**The problem.** A group with no witness waited 20 s for a missing member, and then went on with two. If both had lost their last
moment, less than a heartbeat, acknowledged writes were lost. Five monitors had the same hole. Nine scenarios written to enter these
gaps all failed on commit 95379ec. But "kill every process, start all but one" must end in service with no operator, and from the
disks alone the two cases look the same.

| option | closes the gap | after a kill, with one node down | cost |
| --- | --- | --- | --- |
| wait 20 s, then go on | no | 20 s | |
| always wait for every member | yes | an operator | |
| tell the monitors before each acknowledgement | yes | at once | Raft on the write path |
| note the mark in a second file on disk | no: it goes back with the machine's image | | a second flush |
| a clean stop, recorded at the monitors | yes | an operator | helps only an orderly shutdown. See the seal, below |
| **a marker in the host's memory** | yes | at once | three stores to a mapped page for each turn |

A witness was always just a process whose memory vouched for its disk. The marker lets that memory outlive the process. In
`one-stays-down` the longest wait fell from the fixed 20 s to 0.13 s (one run, on a busy machine). The price is an operator after a
real power cut that kills a node or monitor, unless `trust-disks` is on.

**Why a lineage.** Roll back, boot, kill, boot again: the second boot finds a marker that matches. Our first sketch kept the
epoch of the last break in the marker, and had a window at each step of booting, and another if the disk had run on a second host
meanwhile. A random number that changes at each break has neither. The monitors compare it with the last one, and keep the epoch.

**Opening a disk moves it on.** Recovery writes a record, so an old copy that is opened often enough overtakes any marker. The disk
is judged as it was found, and the marker is erased before the disk is opened.

**At first it only acquitted.** A marker that is ahead proves that the disk is old, which catches a group whose every member went
back. But a whole cluster restored from a copy looks just the same, and must come up. The difference is in the monitors, who are then
behind their markers too. So the leader believes a node's marker if its own vouched for it, or if it heard the node's last incarnation itself.

**The seal.** We meant a node to send its last mark to the monitors as it stopped. That fails when the monitors stop first, as in any
shutdown of a site, and an old disk that is opened often enough overtakes a mark. But the monitors already know the latest incarnation,
and only one state of the disk says both "incarnation N" and "N has stopped". So it is one journal record, and no message. No checkpoint keeps
it, since to forget it is safe. Monitors have no seal: nobody above them issues their incarnations.

**Witnesses that are already dead.** The rule was right and three times not enough, because the monitor drops members in favour of
witnesses that it merely believes alive. By reading: two members are down, the third dies unnoticed, and one of the two boots. By seed
11965, once the search rolled two disks back: an order to sideline a node arrived in a cold start, before the others' boots were
judged. Each dropped the only good copy. Now the primary must say that it has heard a witness, and a live node goes only while
a witness's link is open. A host that loses power leaves its link open for a moment, so one coincidence remained: two hosts lose power
and return with old disks, just as the third is sidelined. See [below](#the-former-member).

A third case took 1.3 million seeds to find (2811782), after 100,000 had passed. Nodes that missed the roll call for another's death
were declared down with it, but nobody called the roll for *their* groups, and one was dropped in favour of two old disks. The call now
spreads until nobody is missing. The same search showed that a scrub overlooked a lost write in a checkpoint that was in flight as it
began. Recovery noticed the damage, so nothing was lost; such a scrub now writes a new image.

**All the monitors at once.** A check from outside rolled every monitor back to before a drain. They elected a leader, the old
acting sets had no logs, and acknowledged blocks read as zeroes. Going back by one `volume create` gave that volume's bytes to the
next. Nodes know better, so a leader that hears of a later epoch, incarnation or volume now stops. This is detection and not
proof: it misses a change that no node has seen, and a node that comes late may find its evidence overtaken.

**Another timer.** A catch-up that needed a block which only a dead member might have gave up after five minutes, and exchanged
the good copy for a bad one. It now waits for that member or an operator, and `status` says so.

**A suspicion that no longer applies.** A blank disk that had begun to learn was no longer blank to peering, and so by the code
counted as one of the two reports. With that rule gone,
no report counts for more than its sender's presence.

## The former member

To close that coincidence we weighed these, by counterexample. Only the last was built.

| option | why not |
| --- | --- |
| a drop waits for a fresh answer from a witness | it moves the moment and does not remove it: the two can die after answering. And it is on the path of every verdict |
| drop in two steps, with the witnesses' marks in the second | a second round of Raft and of peering for every verdict, to gain only a refusal |
| put the dropped member back if the other two boot unproved | it may never have heard that it was out. It would take itself for a witness, and discard what two *good* disks had written since |
| a group of two without a witness always waits for the third | an operator after every power cut, for a node that died last week |
| **peering without a witness hears the learners, and the monitors keep the dropped member a learner while it could matter** | |

The verdict does nothing new but note a name. A learner's report can only add evidence, and the acting set keeps its invariant. "While it
could matter" needs no timer: a heartbeat says under which map its mark was taken, and once that is as late as the drop, the mark itself would convict.
The same rule covers much more than the coincidence, since a sidelined node goes on following the log: a group of two that goes back is now caught by it.

If the forgotten writes are in the former member's tail, the group takes them back unaided. If it has applied them, the group stops, and
`node salvage` with its name loses nothing. We did not make that automatic, because nothing shows that the two did not also acknowledge writes of their own.

The first 30,000 seeds passed. The next 40,000 found twice that an operator could drain and remove the former member meanwhile, with the only good copy. That is now refused while its group has
only two, unless it has been declared lost. After that, 46,000 seeds passed in a build that opened most rounds with this fault.

With this rule in, two of the removals in `scripts/sabotage` no longer gave a wrong read: it catches what they let through. Those rules stay, as
they spare an operator, and their stories now assert the rule itself.

## What cannot be told

*Every member goes back a moment.* Take two runs: in one a write is acknowledged and all who stored it then go back; in the other it was never
sent. They differ only in the memory of those who saw it, which is the members' hosts, the learners and the gateway. All three are now asked. To be sure with all
of them gone, something that does not go back would have to store each write's position before the acknowledgement. That is a fourth copy, or Raft on the write path, and it helps
only until that disk goes back too. The one other course is to treat both runs as a loss, so that every group waits for an operator after any power cut that takes all its members. Neither is built.
The gateway's evidence is weaker than the rest: it counts only once the members or the monitors have heard it, for which [others wait a little](bugs/own-2-a-gateways-evidence.md).

*Every monitor goes back,* past a change that no node saw: a volume that was created and never written, a resize, an attachment. Nodes have nothing to show. A gateway
that holds the volume does, but to let its word stop the monitors would let any hypervisor stop the cluster. Their own markers would show it
only where their hosts had not rebooted, and could not tell a forgotten volume from a forgotten heartbeat, so each would need a restore. Neither is built.

*A lying node* can still stop the leader until it is revoked. Asking for two witnesses would miss the case in which one node alone has seen further, and a
node that lies can corrupt its groups anyway.
