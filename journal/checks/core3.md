# The core: replication, the store, snapshots, space, repair and monitors

This was an independent check of b527a7a2, on the unchanged debug program. Paths of code are under `crates/`. Each cause was found by reading, and no fix was tried. The verdict on each promise is in [VERDICTS.md](core3-verdicts.md).

## core3-1: a monitor whose log has rotted away votes as if it were sound

- **Class:** a confirmed order is forgotten, and the monitors stop and ask for a restore. **Takes:** one rotten bit in the file of a monitor that stopped in good order, a second monitor that had missed the order, and a third that starts late.
- **Promise:** P19, N1 and P17.
- **Seen:** A volume was created while one monitor was away, and the other two were stopped. One bit of the name of the log's table was changed in one file, wherever that name occurred. That monitor made a quorum with the one that had been away, and commands said that "the monitors' state is older than what node-0 has seen". They still said so 20 s after the current monitor had started, in 3 runs of 3. Release 0.3 first listed no volumes, and then stopped too, in its one run.
- **Control:** With no rot the volume is listed. With the whole file deleted, the two wait for the third. Each ran once.
- **Cause:** redb verifies no page of a file that was closed cleanly, and `StateFile::read` creates a table that is missing (`daemon/src/monitor/disk.rs`). Each record has a checksum, but nothing says which records there should be. `Promises` still agrees with the marker, so the monitor counts as sound (`monitor/src/consensus/log.rs`). SIGTERM closes the file only now and then, which took up to 28 stops on a busy machine, so the script repeats the stop until it does.
- **Fix to try:** Have redb check the file's integrity at every opening. Also keep the snapshot's index and the last entry's index and term in `Promises`, and call the state damaged if they differ from what was read.
- **Script:** `a-monitor-with-a-rotten-log-votes-as-sound.py`.

## core3-2: one rotten bit makes a monitor panic at every start

- **Class:** a crash, until an operator removes the file. **Takes:** one rotten bit in the file of a monitor that stopped in good order. Release 0.3 has it too.
- **Promise:** P46 and P19.
- **Seen:** It first showed under random damage, as a panic in redb's `load_allocator_state`, called from `StateFile::peek`. With one bit changed in a cleanly closed file, two starts in a row panicked, in 3 runs of 3. The control passed.
- **Cause:** The same as that of core3-1: pages that nobody has verified are parsed.
- **Fix to try:** Check integrity in `peek` as well as in `open`. Release builds abort on a panic, so catching it would not help.
- **Script:** `one-rotten-bit-crashes-a-monitor-at-every-start.py`.

## core3-3: snapshots that a restore has forgotten keep their space

- **Class:** leaked space. **Takes:** a restore of the monitors from a backup that is older than some snapshots. Release 0.3 has it too.
- **Promise:** P94. The runbook admits only that later *volumes* keep their space.
- **Seen:** A volume of 16 MiB, with no snapshot listed, still took 64 MiB 30 s after the restore, in 3 runs of 3. In the control one more snapshot was taken and deleted, and it then took 16 MiB.
- **Cause:** `adopt_lost_layers` notes no garbage, so no merge is planned (`monitor/src/state/snapshots.rs`).
- **Fix to try:** Call `note_garbage` for each volume whose inventories show later layers, after imports' bases have been revived.
- **Script:** `a-restore-keeps-forgotten-snapshots-space.py`.

## What held

- **Recorded runs:** 44 runs, of which 7 were storms, gave 1,058,510 recorded answers, and none was wrong. The checker was the earlier record's, and rejected its planted errors. The next two items and that of snapshots were judged by new models of the bytes.
- **Restores:** 107 restores and 79 refusals, among rollbacks, flattenings, drains and added nodes, passed about 24,400 checks.
- **Lost blocks:** about 17,600 checks among snapshots, flattenings, drains and blank disks gave EIO only for spoilt blocks, and no wrong byte.
- **Snapshots:** 1,024 of one chunk read rightly after restarts, and while they were deleted at random.
- **Monitors:** 201 additions, removals, moves and other steps, many with crashes, lost no order.
- **Full disks:** three, four and five nodes took about 30,000 overwrites and became clean after each of about 170 events.
- **Bad disks:** a disk that lost or misplaced writes, running or stopped, supplied every block alone after a scrub.

Three other runs reported a problem that is not a find. One gave `--check` no argument. One dropped long packets on a loopback with segmentation offload, and passed with that off and an MTU of 9,000. The third is the first lead.

## Leads

- In one storm (seed 9304, full disks over FUSE), volumes with large requests waited up to 11 s after all faults had ended, while `status` said "Healthy". Two clusters shared three cores, and it was not repeated.
- By reading, the weekly scrub's timer starts afresh with each process, at an offset that depends only on the group. Nodes that restart every few days would never scrub the same groups (P58). libfaketime seems not to reach the nodes' clock, so the attempt to show that proved nothing.
- By reading, the first byte of a monitor's record, its format, is outside the checksum. Rot there would be reported as an unknown format.
- By reading, `Damage::is_any_lost` looks at every layer, so a block lost in a snapshot may end the wait for a good copy of its overwrite.
- `status` said that nodes had been sidelined for 26 s, about 8 s after their file systems had filled.
