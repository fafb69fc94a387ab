# Format 10, and taking formats 7 and 8 out of the living code

**The problem.** Release 0.4 served format 8 and format 9 with one state machine, so 0.3's rules were interleaved with its own. 136 lines in 66 files asked which format was in use,
and the leader had two files that made up for what the old rules lacked. Release 0.5 must roll from 0.4, so it would have held three sets of rules. Yet whatever 0.2 and 0.3 stored must still open,
and a monitor that crashed has entries that only its own release's rules can apply.

**What was done.** 524804dc was recorded as 0.4.0, and format 10 was opened once. The program speaks formats 9 and 10. `crates/format8` is a frozen copy of 0.4's state machine, with the conversion from format 7 inside it,
and only bytes pass to and from it. A quorum of new monitors finishes an old log there and raises it to format 9. The operator's `upgrade finish` then leads to 10, as from 0.4.

| | before | after |
| --- | --- | --- |
| lines that ask for format 9, without tests | 136, in 66 files | 7, in 6 files |
| living code, without tests | | 375 lines added and 1,592 removed |
| frozen code | 6,862 lines | 21,834 lines |
| `docs/operating/upgrades.md` | 2,131 words | 700 words |

The seven are three in the monitor's loader, two in a restore, whose backup may be old, and two in the store, whose disk may be.
The repository has grown, and the code that anyone must read has shrunk.

## What to freeze

| option | verdict |
| --- | --- |
| Keep the gates | No copy, but every new rule must be right beside two old ones. |
| Freeze 0.3's machine, and take the step to format 9 in the living code | It would be smaller. But 0.4's `finish` is one command among others in an entry, which begins under the old rules and is planned under the new. A monitor may have crashed with that entry in its log. Not built. |
| **Freeze 0.4's machine, gates and all** | It applies that entry as 0.4 did, and takes the step into format 9 out of the living code too. |
| A pause for this upgrade too, and a log of decisions from then on | No rules would ever need freezing again, but users would gain nothing now. Not built. Each later release that drops a format will pay for another copy of this size. |

The copy was cut down by program: first whatever no live code names, and then whatever the compiler calls dead, until nothing changed. That left 14,972 lines.
About 1,000 of those are the types of replies to queries, which are never stored but share an enum with answers that are.
Going by names removed one function that only a `serde` attribute named, which the compiler caught. The guards are 0.3's 25,097 recorded entries, and each of those 632 logs once more
with `finish` in the middle of its last entry, as 0.4 applied that.

## How the step is taken

**A wrong first plan** was format 7's way: the first entry in the new format converts the state. But a monitor of 0.4 can read format 9. It would have applied that entry as an empty one, stayed in format 8, and forked.
So the leader proposes just the entry that 0.4's `finish` would, and any monitor of 0.4 makes the same of it.

For the same reason, 0.4's monitors would elect a single upgraded one, which would then finish their upgrade unasked. A monitor that has yet to convert therefore ignores messages that name format 8.
That cannot be done in the link's hello, since a daemon of 0.4 with no map or state names format 8 even in a cluster of format 9. Nodes and gateways do refuse such a monitor's hello, and so stay cut off until the monitors have converted.

A backup of format 7 or 8 is raised before its restore, where 0.4 raised it in the middle. It keeps its epoch, which the restore compares with what the nodes have heard.
It also keeps the number 8, because in that format the nodes heard of no new names, and a flattening kept no original.

**What users lose.** The step from 0.3 includes 0.4's `finish`, so nobody on loopback is admitted by grace, and saved domains must be restored first. Whoever wants neither that nor a stop can roll through 0.4.

## New messages before `finish`

A link's hello already named the peer's newest format, but no machine saw it. `Machine::handle_hello` now passes it on. Datagrams have no hello. A greeting could be hidden in a ping's token, which 0.4 would only echo,
at the cost of a message for each session. No change needed that, so between nodes and gateways a new message waits for the map's format.

## Holding format 9's rules still

`journal/patches/format-9-recorder.patch` ran on 524804dc, by [format 9's method](format-9.md). It took 1,600 of the 16,628 histories that the tests of the monitor and the simulator's stories applied, and 0.3's 632 logs, raised to format 9.
With 686 mutants, 436 logs took 36,356 edges. Six variants of a command were in none of them, so 120 copies were made with those put in. That gave 556 logs of 19,776 entries.
The build was unoptimised, since an optimised one was killed twice for want of memory, and so its edges cannot be compared with format 8's.
**That is far fewer mutants than format 8's 50,000,** so more of the rare rules are not held. Fleets of 40 nodes or more are not held either.
The frozen crate has all of format 9's rules, and could check every entry of a simulated run in that format. That has not been built.

## Dropping a failed node in a mixed cluster

`rolling::detection` times a hung disk, a pause and a death in seven mixtures of leader, victim and peers, on real programs. It compares each median of three with the same cluster's under 0.4 alone, and allows twice that and 0.75 s.
So it finds a detector that is missing from some mixture, and not one that is a little slower. The simulator cannot do better, since it runs only the monitors of a second release.
These medians are from one run on a crowded machine, when both releases still had the same detector. So their spread is noise, and each includes a command's own time.

| fault | 0.4 alone | the seven mixtures |
| --- | --- | --- |
| a hung disk | 387 ms | 92 to 551 ms |
| a pause | 189 ms | 258 to 452 ms |
| a death | 83 ms | 64 to 89 ms |

## Left as it is

- `Store::keep` writes format 8's notes of damaged blocks. Only the tests of reading those call it.
- libvirt's hook still abridges its steps as for 0.3, because 0.4's gateway and hook speak that way to each other.
- A monitor that starts without a quorum, while an order to renew credentials is still in its log, renews once more. It takes the snapshot's order for the last that it obeyed. That costs one certificate.
