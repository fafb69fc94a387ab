# The core: replication, the store, snapshots, clones and monitors

This was an independent check of 26b0c632, on the unchanged program. Paths of code are under `crates/`. Each cause was found by reading, and no fix was tried. The verdict on each promise is in [VERDICTS.md](core2-verdicts.md).

## core2-1: a zeroed block gets its old bytes back

- **Class:** a wrong answer, and a lost acknowledged write. **Takes:** plain use, as a race, or one short cut. Release 0.3 does not have it. The fix of mends1-2 (64e54f1e) caused it.
- **Promise:** P23 and P3.
- **Seen:** A write of zeroes was acknowledged, and moments later the block had its earlier bytes again.
  1. One of a shared volume's two gateways did not hear the monitors for a second, while a snapshot was deleted. All 16 zeroed blocks came back, in 7 runs of 8. The script now turns isolation off, since a new interval clears the note, and has since shown it in 5 of 5.
  2. With `race` there is no fault. One guest of a private volume writes and trims while a snapshot is taken. It showed in 3 runs of 4, after 30 to 102 snapshots, so one clean run proves nothing. The control and release 0.3 passed 179 and 201 snapshots.
- **Cause:** `note_bare` remembers that a trimmed layer had nothing beneath it, even if the chunk did not exist. A lower layer can appear afterwards: an older write that the trim overtook, or a write from a gateway whose floor is lower. A later trim rightly masks that block, but `Primary::free_if_empty` still finds the key in `bare`, and frees the segment that holds the mask (`node/src/group/primary/reclaim.rs`).
- **Fix to try:** In `free_if_empty`, check anew that the chunk has no lower layer, in the store or in the tail, and that no merge step is about to make one. `bare` then says only that there is no parent.
- **Script:** `rescue/zeroed-blocks-come-back.py`, also with `race`.

## core2-2: a gateway that restarts under a new leader leaves no proof with the monitors

- **Class:** lost data. **Takes:** several faults: all three disks forget their last writes in a power cut, the monitors elect a new leader, the gateway's process restarts, and its host reboots at any later time before the nodes return. Release 0.3 does not have it. Vouching (c3215b73) caused it.
- **Promise:** N66 and N65. own-2 excuses only a host that loses power within about 2 s of the cut.
- **Seen:** The gateway ran for 15 s beside a quorum of monitors, with its proofs in `/dev/shm`. After the restart of everything, a read gave the overwritten bytes, in 3 runs of 3. With the same leader, or on release 0.3, the read waits.
- **Cause:** A leader that no nodes have vouched for gives a gateway no incarnation and no map (`monitor/src/leader/vouching.rs`). So the lane never inherits its forerunner's proofs (`gateway/src/in_flight/reminders.rs`), and is neither asked for a deposit nor offers one. The nodes are down just when a deposit is needed.
- **Fix to try:** Have a lane that gets no welcome offer the proofs that were left to it as they are. The monitors already check each one with `is_good`.
- **Script:** `rescue/a-restarted-gateway-leaves-no-proof-with-a-new-leader.py`.

## core2-3: a clone's trims of ranges that nobody has written still fill the cluster

- **Class:** broken promise. **Takes:** plain use. Release 0.3 has it too. It is path-2, whose fix left clones out.
- **Promise:** P94. The runbook also says that a trim needs room only for what a snapshot or a parent holds, though X19 lets a clone's trim get ENOSPC.
- **Seen:** A clone of an empty snapshot wrote 64 blocks, which took 16 MiB. It then trimmed 1,024 blocks that it had never written. That took it to 197 MiB, 234 trims got ENOSPC, and so did another tenant's write, in 4 runs of 4. A volume with a snapshot stayed at 16 MiB.
- **Cause:** The gateway finds that the ancestors have nothing there, and sends `Write::Erase`. But once the clone has any layer of that chunk, `prepare_layered` treats it as `Write::Zero`, and `left_to_trim` calls no absent segment blank if `has_parent` (`node/src/group/primary/layers.rs`).
- **Fix to try:** For `Erase`, count a segment that is absent from all the clone's layers as blank.
- **Script:** `rescue/trims-of-a-clone-take-space.py`.

## core2-4: once a gateway is unheard, later power cuts have sound disks called old

- **Class:** a hang, and a false report that calls for a salvage. **Takes:** several faults: a gateway that is lost in a power cut and never declared lost, and 32 more power cuts of a group. No disk forgets anything. By reading, release 0.3 has neither the wait nor the joining of gaps.
- **Promise:** P42, P17 and P66.
- **Seen:** The lost gateway's only volume was deleted, so `status` no longer mentioned the wait. Another guest wrote once and stayed idle. After 32 more cuts its read waited, and `status` said that its group had "only old or blank copies", in 3 runs of 3. With `gateway declare-lost` given first, the read was right. 34 rounds of orderly rolling reboots did not show it.
- **Cause:** While any lane is unheard, `Gaps::note_while_waiting` joins the oldest two gaps (`wire/src/old_disks/gaps.rs`). The idle lane's true proof lies between them, and so convicts every member. An unheard lane stays in the map when all its volumes have been deleted, though `status` then hides it (`monitor/src/state/unheard.rs`).
- **Fix to try:** End the wait for a lane that has no volume left. Have a lane renew its proofs with a fence once it has shown them, or mark a joined gap so that it convicts only on an unheard lane's proof.
- **Script:** `rescue/power-cuts-stop-a-sound-group.py`.

## core2-5: a catch-up writes another branch's bytes over a snapshot's last good copy

- **Class:** lost data and a wrong answer. **Takes:** several faults, those of mends1-1: a node is away, and the other two lose their pages of checksums. Release 0.3 gives the right bytes.
- **Promise:** N68, P122 and P67. X33 allows old bytes, but these were written after the snapshot.
- **Seen:** A volume was rolled back past a snapshot that it kept, and was written. While a node was away, those blocks were trimmed. After `accept-old`, all 64 blocks of the snapshot had the later bytes, though the returning node had held the right ones. It showed in 4 runs of 4, and the control passed.
- **Cause:** `handle_read_above` takes a higher layer for merged if the members have holes there and it lies on the volume's present line of descent (`node/src/group/repair/chunk/merged.rs`). It never asks whether the *lower* layer lies on that line, and a trim now frees a layer that has nothing of its own stack beneath it.
- **Elsewhere, by reading:** `Poll::climb` in `primary/accept.rs` has the same test. A deleted volume's top layer is also freed without a merge, while its clones read the layers beneath.
- **Fix to try:** Overwrite nothing that no checksum proves. Otherwise require that neither layer may have been abandoned, and that the volume has not been deleted.
- **Script:** `rescue/catch-up-merges-a-layer-of-another-branch.py`.

## core2-6: a last copy whose reads fail for 20 s is exchanged for copies that hold nothing

- **Class:** a wrong answer: EIO for sound blocks, until an operator gives the promise up. **Takes:** several faults: two members return blank, and the third's reads fail for 20 s. Release 0.3 serves every block afterwards.
- **Promise:** P56, P37 and P18.
- **Seen:** The third disk stored every byte rightly, and a guest went on writing other blocks. In 4 runs of 4, untouched blocks in 3 to 8 of 8 chunks still gave EIO 50 s after the disk was well again. `status` said that no good copy was left. The control passed. In the one run that tried it, `accept-old` brought back the right bytes.
- **Cause:** A catch-up marks blocks as damaged, with no checksum, even though its source has said that it can read nothing (`is_unread` is not heeded in `must_consult_again` or `awaits_absent`, `node/src/group/repair/chunk.rs`). The two empty copies then count as complete. Since a49aba49 the source is called faulty after 10 s, and is dropped in their favour. It misses writes, so nothing proves its bytes when it returns.
- **Fix to try:** Have a catch-up wait for a member that can read nothing, as it does for one that is down.
- **Script:** `disks/a-last-copy-is-given-up-in-a-read-outage.py`.

## What held

- **Recorded runs:** 36 runs, of which 18 were storms, gave 3,109,713 answers, and none was wrong. The checker also rejected its planted errors. Nine storms had `known=1`, which adds the triggers of the bugs of 0.3.
  - Five of the nine storms of `check-promises` exit 1 only because `storm.py` insists on `volume share` during a migration, which is now rightly refused. A copy that expects the refusal passed all nine kinds, with new seeds.
- **A model of the bytes** (`rescue/layers-under-load-against-a-model.py`) agreed with 179,879 requests and 7,066 whole reads under 798 faults. Its eight runs made 2,458 snapshots, 1,436 deletions of snapshots, 592 rollbacks, 728 clones and 221 diffs. One had full disks, and one a rolling upgrade from 0.3. It did not meet core2-1.
- **Recovery:** in 33 restarts under load, up to two of three disks came back old, blank or with rotten records. All served again unaided, and 67,584 blocks were right.
- **Monitors:** 6,930 orders were given under 100 kills, pauses, cuts and old or empty states, among three and five monitors. Each success took effect once, and no answer was stale.
- One or two blank or old disks beside read outages of 25 s lost nothing in 3 runs whose guest stalled meanwhile. Nor did one outage on three disks of six.
- A gateway that did not restart left its proof with a new leader, in 2 runs of 2.

## Leads

The first two were seen, and have no script. The others were only read.

- A trim of a clone waits if only its parent's group is down, while a write there is answered (P33). That showed in 2 runs of 2, and on 0.3.
- `volume flatten --wait --give-up-lost-blocks` still exits 1 after 3 s, before its 30 s of search are over, in 2 tries of 2.
- A fold still gives a page up if the label reads rightly between two garbled readings of both twins. A disk that garbles most reads, but not all, can do that (mends1-3).
- `Primary::bare` can also go stale if a merge's lower layer is freed as empty in the middle of a step, and is then made again. A fix of core2-1 should cover that.
- A revival asks `can_spare` of the node's own map, and counts every primary there as present (`daemon/src/node/mod.rs`).

They were read again later, and not run. `--wait` now outlasts the search, and `Primary::bare` went with core2-1. The other three stand.
A fold gives a page up only when it has no room left for loose checksums, and other copies then mend it.
