# Who is down: complaints, an inquiry, and a roll call

**The problem.** A killed node may stall clients for 250 ms, and a paused one for 500 ms. Heartbeats fast enough for
that would be 30,000 a second at 1,500 nodes, and would be late whenever a machine was busy.

**Those who wait, complain.** Whoever is owed an answer knows first, and at no cost when all is well. A complaint only
makes the leader ask the accused, and the verdict rests on that. This one mechanism gave us three more: a node that
accuses everyone harms nobody; a complaint that goes on while the accused answers *is* a partial cut; and the time that
innocent nodes take to answer says how patient to be. The leader counts time only while it is running.

**A cut moves the primary.** Backups do not talk to each other on the write path, so a cut between two members is cured
by making the third the primary. The group keeps three copies, and nobody has to decide which end is to blame.

**What failed.**

- *Dropping the first to die.* The fault tests froze a group's three members, killed them 25 ms apart, and rolled two disks
  back. We dropped the first in favour of two that were already dead, and so disowned the only good copy: safe, and stalled
  for ever. Now a verdict waits until each of the node's groups has shown a sign of life, which costs one round trip. Our first
  thought was to wait for *every* peer, but among 260 one is always slow.
- *A stray boot.* A boot from a process that has since died carries an old mark, and would have a good disk called old. A boot
  must now echo a fresh inquiry. We found this on paper.
- *Believing an overloaded cluster.* Two starts of 300 nodes on a busy machine gave 2,849 cuts: every link was in its
  handshake, so everyone complained of everyone, and everyone answered the monitor. A real fault has a centre, one node that is in
  every quarrel. Three quarrels with no party in common are now an *uproar*, in which every verdict waits longer. That left 657
  cuts; with the other changes in [scale.md](scale.md), none at 600 nodes on six cores.
- *Fixed thresholds.* Two slow answers, or three quarrels, meant overload. Among 1,500 nodes on 97 machines one machine is always
  struggling, and a paused node took 2 s to be declared down, against 360 ms in a second try. Both counts now grow by 2% of the fleet.
- *An unknown node gets a long grace.* A new leader waited 1.5 s before judging nodes that it had never heard, so losing the leader
  and a node together stalled clients for 1,709 ms. The grace is now kept for when many are missing: 294 ms.

**Measured**, in the fault tests on a busy machine, as the longest wait of any request: a kill 68 to 113 ms, a pause 342 to 375 ms,
an isolated node 356 ms, a one-way cut 395 to 402 ms. A cut between two nodes took 421 to 546 ms, so we shortened its proof by a third.

**Still slow.** If the leader is *paused* or cut off just as a node dies, clients wait about 1.5 s: an election, and then up to a second
for the nodes to give up on the old leader, since monitors dial nobody.
