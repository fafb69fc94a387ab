# The core: replication, the store, scrubs, snapshots and monitors

This was an independent check of 62589170, on the unchanged programs. The scripts of finds that are still open are in `crates/ballast/tests/known_issues`. Paths of code are under `crates/`.

## core1-1: one rotten bit on the only honest disk lets two old disks win

- **Class:** lost data. **Takes:** several faults: a power cut of all hosts in which two disks forget their last writes, and one wrong bit in the third's journal, in another volume's block.
- **Promise:** N64, N1 and P3. X1 and X2 do not excuse it, since one disk that acknowledged the writes still has all their bytes.
- **Seen:** Eight acknowledged writes read as their old bytes, and `health` exited 0, in 4 runs of 4. Without the wrong bit they read right. With `pair`, one node is long dead, and one old disk and one wrong bit lose the writes: 3 of 3.
- **Cause:** The damaged disk is judged stale, and replay stops at the bad batch. Its report still counts as "everyone has been heard" (`wire/src/old_disks/witness.rs:19`), though it is then set aside (`node/src/group/primary/peer.rs:218`). So the log is settled on the word of two unproved disks, which is refused when the third is only down.
- **Elsewhere, by reading:** A passing read error at the start (disks-1) does as well as rot. `choose` likewise drops a large entry whose bytes have rotted on the honest member, so the block reads as old and not as EIO.
- **Fix to try:** Have recovery note the highest position of each group in the batches beyond the damage, and report it as a proof, or else treat a damaged member as absent while no other is a witness. The monitors drop a stale member with no witness too (`no_use_waiting`, `monitor/src/state/plan.rs`).
- **Script:** `a-damaged-member-is-outvoted-by-old-disks.py`, also with `pair`.

## core1-2: a marker that remembers better does not stop a group that went back

- **Class:** lost data. **Takes:** several faults: all three disks forget their last writes, and the gateway's host reboots. It is near own-2, but there nothing is left that could tell.
- **Promise:** N65, and guarantees 3: the group refuses "as long as anything remembers better", such as "the members' markers".
- **Seen:** The overwritten bytes were served in three settings. With all markers and the monitors up, the read waits.
  1. One node's host stays up. Its marker convicts its disk, and the other two serve all the same: 3 runs of 3.
  2. With `monitors`, all three nodes' hosts stay up and the monitors' hosts reboot. No disk is called old: 3 of 3. `old-disks.md` has one sentence on this, but the guarantees and X2 say otherwise.
  3. With `twice`, the nodes' and monitors' hosts all stay up, and each node is killed once more as it starts: 4 of 5, since it is a race.
- **Cause:** (1) A conviction says nothing against the other, unproved members, as in core1-1. (2) A leader whose own marker is gone throws the nodes' convictions away (`monitor/src/leader/boots.rs:103`). (3) The marker is erased and rewritten with the old disk's mark before the monitors have recorded the verdict (`daemon/src/node/mod.rs:98` and `:134`). A revival drops it too (`:304`), which was only read.
- **Fix to try:** (3) Keep a flag "was behind" in the marker until the new incarnation is durable. (2) Believe the markers, and have a cluster that was put back on purpose ask for an order. (1) If a member is convicted of having gone back past the monitors' last mark, and no other is a witness, wait for a gateway's reminder or an operator. That costs availability after a partial power cut with one old disk.
- **Script:** `a-marker-does-not-stop-a-group-that-went-back.py`, also with `monitors` or `twice`.

## core1-3: a catch-up destroys the last good copy of every block beyond the room for its notes

- **Class:** lost data. **Takes:** several faults: a node is away, and the other two lose their pages of checksums. That is the case for which the runbook gives `accept-old`.
- **Promise:** N68, P122 and N73. No page that was read gives this limit.
- **Seen:** The returning node had the right bytes of all 8,192 blocks. `accept-old` saved 1,919, and said of 6,265 that "every copy is damaged, or is known to be old", in 3 runs of 3. With 1,024 blocks it saved all.
- **Cause:** `Store::keep` returns `Ok` and notes nothing once the notes take a 64th of the room for request ids (`store/src/store/kept.rs:28`). `ChunkRepair::mark` then overwrites the only checksums that are left. That room is 16 KiB on these disks of 256 MiB, or under 8 MiB of blocks. By the code it is at most 2 MiB, or 1 GiB of blocks, on any disk.
- **Fix to try:** Leave the checksum where it is, and record only that a range is withheld. At least fail `keep` when there is no room, and leave that chunk waiting.
- **Script:** `a-catch-up-discards-old-copies-beyond-its-notes.py`.

## core1-4: `status` advises salvaging an older disk than another that it lists

- **Class:** false report, which loses data if it is followed. **Takes:** several faults: members return on old images.
- **Promise:** N72. `status` says "They are listed with the likeliest first", and a salvage overwrites the other copies.
- **Seen:** With images of three ages the oldest was first, and salvaging it lost 512 of the 768 blocks that the newest had, in 3 runs of 3. With `dropped`, a node whose own disk lacked only the last write was listed after two much older images, with the same loss, in 3 of 3.
- **Cause:** `salvageable` ranks by role and then by the node's number (`monitor/src/planner/status.rs:236`). Nobody asks the nodes how far their logs go, though all are up and know it. The rank is also a node's best over all groups, while a salvage takes all of its groups.
- **Fix to try:** Have holders of a stranded group report their last position, and use the ranking that a restore has (`remnants`, `is_outdone`), for each group.
- **Script:** `status-lists-an-older-disk-first.py`, also with `dropped`.

## core1-5: `status` names 16 lost blocks for each node, and says that every other block is served

- **Class:** false report. **Takes:** several faults: over 16 blocks rot on every copy.
- **Promise:** P57 and P66. The runbook says that `status` names "each block that has no good copy".
- **Seen:** 40 blocks of two volumes gave EIO. `status` named 16, left one volume out altogether, and said "Every other block is served", in 3 runs of 3.
- **Cause:** A heartbeat carries only the first 16, and no count (`node/src/session.rs:323`). The metric `lost_blocks` is that list's length. By reading, 16 that stay lost in a snapshot or a deleted parent hide all later ones for good.
- **Fix to try:** Send runs of blocks and a total, go round them from one heartbeat to the next, and say when the list is cut short.
- **Script:** `status-names-only-sixteen-lost-blocks.py`.

## core1-6: `accept-old` says that a clone has lost nothing, while the block gives EIO

- **Class:** false report, and data that no order can reach. **Takes:** several faults: those of core1-3, in a clone's parent.
- **Promise:** N73, P122 and P97.
- **Seen:** The order exited 0 with "No block of vm is lost there now", and the read still gave EIO, in 3 runs of 3. The parent had been deleted, so it could not be named. In the control it is kept, and naming it gives the clone the right bytes. One run with the parent kept and the clone named gave the same false answer.
- **Cause:** The order looks only at the named volume's own chunk (`monitor/src/state/accept.rs:27`). rescue-8 and leads-30 are the same mistake in `status`.
- **Fix to try:** Go on through the ancestors wherever the clone lacks the block.
- **Script:** `accept-old-says-that-a-clone-has-lost-nothing.py`.

## core1-7: one lost block keeps a lone survivor from its second copy, so the group takes no write

- **Class:** hang. **Takes:** several faults: a block rots on all three members and is given up, and later two of them die.
- **Promise:** P41 and P121. `protocol.md` describes waiting for an absent member that may have a good copy, but this one had already said that it has none.
- **Seen:** With three live nodes, a write to a sound block of the group got no answer in 50 s, in 3 runs of 3. `status` said both that no good copy is left and that the only good copy may be on a dead node, and advised `declare-lost`. With no lost block the write is answered.
- **Cause:** `ChunkRepair::awaits_absent` (`node/src/group/repair/chunk.rs`) waits for a member that is down, though the survivor gave the block up after hearing from it.
- **Fix to try:** Have the source say that the block has been given up. The learner then goes on, and the dead member stays a former holder.
- **Script:** `a-lost-block-keeps-a-survivor-from-its-second-copy.py`.

## What held

- **Recorded runs:** 88 runs, of which 21 were storms, gave 3,217,088 answers under 863 faults, and none was wrong. The checker rejected all 10 planted errors. The exact triggers of known bugs were left out.
  - One storm (seed 32044) hung after the gateway of a migration's target was killed. It looks like attach-3, but that was not proved.
  - The faults included late, reordered and doubled datagrams (148 faults, 719,300 datagrams), disks that grow amid kills (13), and an image torn from a live disk (1).
  - In 48 of the runs all hosts lost power, with one or two disks slightly old and the rest undamaged. Nothing was lost.
- **Rot on two copies of three**, among kills, drains, removals, merges and flattenings: 8 runs, 5,538 spoilt copies and 28,376 answers, with no EIO and no wrong byte.
- **A group of 5,000 chunks:** 21 rounds and 290,000 right reads. Two earlier runs on smaller disks stopped at a failed write, which on a rerun was a proper ENOSPC.
- **Aimed checks** of single rows are in [core1-verdicts.md](core1-verdicts.md).

## Leads

These were only read, and not run.

- The timer of the weekly scrub starts afresh with each process (`node/src/group/repair/work.rs:62`), so a node that restarts often may never scrub.
- A catch-up of a disk convicted as old does not read blocks whose checksums match, so a torn image stays damaged until a scrub.
- A salvage cannot use a learner's copy, however complete it is.
- `node remove` takes a down holder that is one block's last hope, even if reads of another block wait for it.
- A monitor's second `set_aside` overwrites the earlier `.damaged` file.
- A scrub behind a hung read, and a failed discard, were not tried.
