# A second reading of the redesigns

**Since then,** leads 1 and 3 have been mended, with a test, and the sentence of 4 rewritten. Lead 2 stays open, as welcomes-2, and has not been timed.

A model which wrote none of the code read the changes below, which lie between 2634415c and 6ff68f96. Nothing was built or run. It found no lost write, wrong answer, crash, hang or break of the upgrade from 0.4.
It found four smaller faults.

## Leads, worst first

**1. A monitor's own backups take the last of a full file system** (5bc604c2). Sure of the steps, but not of how often they hurt.

`daemon/src/monitor/spare_room.rs:41` keeps a rule: the monitor "never takes the last of the room, which nodes need to carry out a deletion". `daemon/src/monitor/backups.rs:84` writes without looking.

1. The file system is full, and nodes' sparse disks share it. An operator deletes a volume or frees a little room.
2. The last backup failed, so another is tried every 10 s. It writes until there is no room, and only then removes its draft. One that fits stays, and up to six do, each of 2.9 MiB at 60,000 volumes.
3. Meanwhile a node's write finds no room, and the log's writes use up the monitor's spare 4 MiB, which is refilled only above 16 MiB.

*Fix.* Before line 84: `let room = rustix::fs::statvfs(dir)?; anyhow::ensure!(room.f_bavail * room.f_frsize >= bytes.len() as u64 + (16 << 20), "its file system is nearly full");`

**2. With short welcomes, one gateway that stays away holds up nearly every volume's reads for 10 s** (aadab591). Sure. It is safe, and bounded.

1. So many nodes start together that their welcomes come to 32 MiB, as after a power cut. Each lane is then named with one run that spans its volumes (`monitor/src/leader/fleet/welcomes.rs:33`).
2. Where volumes were made for the lanes in turn, as in that file's own test, each span covers nearly all of them.
3. One hypervisor of a thousand does not come back, or comes late. Its lanes hold volumes, so they stay in the map.
4. `awaits_writer` (`node/src/group/mod.rs`) refuses every other lane's reads within the span. Every member has just started, so none can answer until its 10 s are over. With exact welcomes only that gateway's volumes waited.

*Fix.* No small change of code is right: to name silent lanes exactly would name them all exactly after a power cut. Replace "costs little when every lane has just started too" in the file's comment with
"costs little if every lane starts too. One that does not holds up nearly all reads for the node's ten seconds", list it among the known issues, and time a power cut with one gateway left off.

**3. A monitor that stops while it writes a backup leaves the draft for good** (5bc604c2). Sure.

The draft is `backup-NUMBER.xxxxxxxx.new` (`daemon/src/files.rs:53`), its thread is not waited for, and pruning sees only names that are wholly a number (`backups.rs:76`). The draft then has the highest number in the
directory, which is the file that the runbook says to restore, and may be cut short. Drafts also add up.

*Fix.* Before line 77, remove each entry of `dir` whose name starts with `PREFIX` and ends with `.new`. Only this thread makes them.

**4. "It makes one within a minute of any change" is too strong** (`docs/operating/deploy.md:178`). Fairly sure.

A backup is due only once the map's epoch has moved (`backups.rs:64`). An operator's order moves it, for its receipt. A daemon's renewal of its credential has no receipt (`leader/recovery/receipts.rs`), so in a quiet
cluster the latest backup lacks that certificate's record for as long as the quiet lasts.

*Fix.* Say "within a minute of any order or change of the map".

## What held

- **Fronts.** A front only carries messages. A renewal is still answered after a quorum's round, and `ending` is cleared only when everything is applied. The leader's clock only ever runs slow, also for an intake that is stamped
  before a pause. Each peer has one front, and one queue each way. A late welcome or renewal names its nonce or its life.
- **Long entries and backlogs.** No round is confirmed, nothing is proposed or folded, and no leader begins before the state is up to date. The second copy cannot pass a long entry, and a snapshot voids it.
- **Welcomes.** The list of writers is never older than the node's boot, and a span leaves no volume out.
- **Notes of missed blocks.** A trim, a mask or a write that has lost its bytes breaks the chain. Only members are asked. A block that none can give falls back to a comparison, and the chunk always has a version to take.
  The question waits for format 10, as does taking back a former member, which adds only a learner.
- **Owed discards.** The higher mark only adds extents that are clean, and only from an intact image.
- **Resting.** The rule for reads is unchanged. A waiting read, a write or a message wakes the group, a lost `Wake` is followed by a probe, and the sweep ends any rest. Snapshots are told only the interval that was last active.
  The rules of absence were read against their journal page, and not searched again.
- **The transport.** Every packet takes a new number, the answer to a probe too, and a rewind keeps the count. A replayed packet moves no path. 0.4 parses the count of duplicates as a range that lists nothing, and `BadPath` waits for format 10.
- **Ordered deletions.** The list is not used across a restore, or further back than it reaches.
- **Holes.** Only what the kernel calls a hole is skipped, any other error skips nothing, and the skip stops at the ring's end.
