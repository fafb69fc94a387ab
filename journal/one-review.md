# One review of a volume's holders

**The problem.** Nine bugs had one cause: each piece of code that changed a volume's holders drew its own conclusions, and each forgot one. An ended life stayed a holder on its old lane
([attach-3](bugs/attach-3-a-dead-lane-was-the-successor.md)), an owner stood beside nobody ([record-4](bugs/record-4-a-source-stood-beside-nobody.md)), and a snapshot did not pause for a second holder ([snaps-1](bugs/snaps-1-a-target-read-beneath-a-snapshot.md)).

| option | outcome |
| --- | --- |
| Add the missing call in each place, as each report proposed | Not built. That is how these bugs were made. |
| Release a gateway's old lives when it boots | Not built. A reload's guests resume from those holdings, and a stray boot leaves the old life its lease. |
| Review every volume after every command | The trial in the review of the design did this. It would cost 60,000 reviews for each command. |
| Each command names the volumes that it touches | Not built. A boot or an end touches many, and the list could be forgotten like the calls. |
| **The catalogue notes each volume that is borrowed for a change** | No caller can forget. A second review changes nothing, so touching too much is harmless. |

`holders` is now private to the state, and the leader asks for the live ones, the ended ones or the rivals. Within the state the field is still read directly where format 8's rules count ended lives on purpose.

**The test** applies 20,000 random histories of 60 steps to the real state, on three gateways of two lanes, and checks eight rules after each command. Half of them spend 30 steps in format 8 first, so the step into format 9 must tidy whatever those leave.

**Format 8** cannot have the review, since monitors of 0.3 apply the same log. Yet the upgrade itself reloads every gateway. So the leader does what it can with the old commands, in `leader/holders_in_format_8.rs`, which goes with that format.
One gap stays until `upgrade finish`: the leader judges by the state before an entry, so a `share` and a target's attachment in the very same entry both pass.

**A wrong guess.** The proposed fix for [attach-22](bugs/attach-22-unshare-spared-a-dead-holder.md) was to spare only live holders. That would bar a gateway in the middle of a reload, whose guests are still connected. Waiting for the ended life to be replaced or ended covers both.

**sides-1 and sides-2** are two losses of data that we know only by name. Reading `level_sides` gave three ways to lose data or read it stale, and we cannot tell which two those were:

- A target wrote under its source's lease (record-2).
- Sharing freed the waiting write of any target, whether it was a mirror's or a replaced VM's.
- A lane still stood beside the owner after its target had been detached or refused. Sharing, or on a shared volume any change of limits or size, gave it the bare name to write without waiting for anybody's lease.

None is possible in format 9, where a volume with sides cannot be shared.
