# A death and a restart as one leave

## The problem

At 524804dc a stall was one fact, but a death and a boot each planned all of the node's 131 groups, and every process had to apply each plan. A rack of 80 was 10,400 changes on the way out, and more on the way back.
With 1,500 nodes on 32 cores, the longest waits were 5.1 and 6.0 s. A trial that only put the verdict off made the return three times worse, since a boot ended the leave and so pinned every group.
Another kept the leave through any boot by skipping the rest of it. That was quick, and unsafe.

## The choice

| option | verdict |
| --- | --- |
| Call a node down only after 10 s, and give it a leave meanwhile | No. Operators would hear late, `rebuild-after` would shift, and every ping, feed and probe would need a rule for a node that is up and not there |
| **Call it down as soon as before, and leave its groups plain** | Chosen. Nobody talks to a node that is down already. No message or stored type changed, and the gate is one function, `keeps_absentees` |

## The rules

They hold from format 10 on, with isolation on. A name is a rule that `state/placement/model/absences.rs` leaves out, with the shortest history that it then finds. A test is in `state/tests/absences.rs`.

| | rule | without it |
| --- | --- | --- |
| 1 | The leader proposes a leave with each verdict of death, whose roll call serves for both. A node with one group is planned, which is as cheap | |
| 2 | A group stays plain only if the dead node is the member that is out, and nothing else is wrong with it or about to change. Otherwise it is planned in that entry | `PlanningSecondTroubles`: two deaths leave a dead member acting in a plain group, where a leave could put the only live copy out |
| 3 | If another member gets a leave in the same entry, the group is planned | the tie could put the live one out: `a_dead_member_does_not_stay_…` |
| 4 | The leave is renewed if the node had one, and no primary feeds a node that is down or consents to it | a primary waits for the dead |
| 5 | A return of a node that is down counts no consent | `a_node_that_is_down_does_not_come_back_…` |
| 6 | A boot is always noted, and each group in which the node acts is planned and begins an interval | `PlanningAtBoot`, which is the unsafe trial: see below |
| 7 | A boot keeps the leave only if the disk is proved, and the node is out of some group | `ProofAtBoot` alone loses nothing in the model, so this is a second guard |
| 8 | A boot that keeps it renews it, unless the node was down, when rule 4 has voided its consents | `VoidingConsents`: the primary waits for ever. Without rule 7 too, an old disk comes back on its last life's consent, and is trusted |
| 9 | After 10 s down, or 10 s back without returning, the leave is long and the groups are planned, one node at a time | `a_long_absence_is_planned_and_remembered` |

**How the unsafe trial loses a write.** Three members acknowledge it. A is found down and goes out. B and C crash. B starts on an old disk that its marker convicts. C gets a leave too, and still acts, since A's is older.
C starts on an old disk with no marker, and its boot is skipped. So the monitors take C for a witness, do not recall A, and B and C settle on a log without the write that A still has. That is ten steps.

**The model first failed with every rule.** It let a primary consent to a node that its map had down, so a write reached three disks, and two old ones then lost it while the third was not waited for. No real primary does that, so the model was mended, and rule 4 says so.
A write that two members and a returning node hold is still promised only as one that two hold.

## What has been shown

With every rule the model finds none of four flaws: a lost write, an old disk that is trusted, a dead member in a plain group, or a consent to a life that has ended.
It reaches 785,890 states with two crashes and a verdict, and 507,561 with one crash and two verdicts. Two of each were searched only for the unsafe trial's loss.

A simulated rack is killed and restarted, or wrongly found down, and no group is planned. No request waits 20 ms. An earlier form of it, which renewed the leave at every boot and called the node unsteady,
sent 22% more datagrams for a restarted rack than planning did. Rule 8's exception came from that.

## Turning it on

Seed 188 had failed with it, for [doors-1](bugs/doors-1-a-gone-clients-write-holds-a-door-shut.md), which was mended since. Rules 2, 4 and 8 have sabotage patches.

`one_copy_groups_get_a_second_as_soon_as_if_there_were_no_other_repair` failed with it too: 422 ms against 373, where a tenth more is allowed. We guessed that the leave had delayed a plan. It had only shifted the times.
One disk of 20 MB/s is the limit throughout, so a tenth is three pieces of 256 KiB. Just before the second death, that disk's node had asked for a piece of an ordinary rebuild.
The source set the question aside for its own emergency, and answered once that was over, while the asker's was not. The piece was then written ahead of the last copy's.
An asker in an emergency now forgets such questions, and asks again later. That alone made it 398 ms, and changed none of eight other seeds.

It failed again, with 428 ms against 376, once the last copy's repair went through the brake. That repair then waited out the 30 ms of rest that ordinary repair had just earned. An emergency now begins with none, which gave 384 against 364.

The test is still near its limit. Pieces that are copied in the 40 ms before the verdict all go to the endangered groups in its first run, and only some do in its second.
With resting groups, eight other seeds differed by -2% to 15%, and the worst had no other repair on that disk during the emergency.

## What is left

- A node that restarts before any verdict or leave, or stops in good order, is planned as before. So is one whose host has rebooted, since its disk is then not proved.
- A returning node waits 50 ms for its slowest groups once half have consented, and the rest are pinned. That may be too little for a rack in a full fleet.
