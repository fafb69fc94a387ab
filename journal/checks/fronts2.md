# The clients and connectors, at 26b0c632

The scripts belong in `known_issues/leads/`, and use its rig unchanged. Each passed with `control`. Paths of code are under `crates/`, and the causes come from reading.

## fronts2-1: a newcomer during a reload bars a shared volume's client for good

- **Class and promise.** Hang, from plain use. P76 and N19. **It is new:** release 0.3 passed 80 reloads.
- **Seen** in 4 runs of 4, at reloads 1, 2, 11 and 18. Tools opened and wrote a shared volume on other gateways while a client's gateway was reloaded. The reload disconnected that client, and it was refused when it connected again.
- **Cause.** The new program's boot makes its clients lost (`fence` in `monitor/src/state/attach.rs`) until its first report. A newcomer that reports and writes in that gap replaces them (`sift_report` and `replace_losers`).
  The gap lasted 100 ms in one log. libvirt's domains have no attachment on a shared volume, so they are exposed too.
- **Fix to try.** Leave out of `preceding` a client that was lost only by its lane's boot, until that lane has said whom it kept. Or make the newcomer's first write wait for that.
- `a-newcomer-during-a-reload-bars-a-sharer.py`

## fronts2-2: a migrated domain no longer holds a volume that it reads

- **Class and promise.** Lost data, from plain use and a slip. P29 and N20. Release 0.3 has it too.
- **Seen** in 3 runs of 3. A domain had an external snapshot, so its private volume was a backing store. After a migration, a second domain started on that volume and wrote it. The first guest then read the other's bytes in place of its own.
  Without the migration, that start is refused. Also, with no slip, `virsh blockcommit` into the volume fails after the migration, and succeeds without it.
- **Cause.** `ArriveToRead` puts the target's lane beside the holder, and only an owner ever steps forward (`review_sides`). So the reader stays nobody's rival, and may never write (`monitor/src/leader/doors.rs`, "only for reading").
- **Fix to try.** Let a reader's lane step forward once it is the only holder and no attachment stands. Count a reader of another domain among the `hindrances` of a start.
- `a-migrated-reader-no-longer-holds-its-volume.py [commit]`

## fronts2-3: a refused write lands once the domain that had the volume has ended

- **Class and promise.** Lost data. N14, and attachments.md: a reader beside the holder "stays read-only, even after the detach". Release 0.3 refuses no such write at all.
- **Seen** in 3 runs of 3. A domain had another's volume plugged in, and its write was refused, which paused it. The owner wrote that block and was stopped. After `virsh resume`, QEMU connected again and the old write landed on the owner's.
- **Cause.** f0d75f54 covers only operators' attachments: `note_readers` in `monitor/src/state/replaced.rs` skips a domain's. The gateway's own mark goes with the connection.
- **Fix to try.** Have the gateway report its strangers, and keep them as `readers` when the domain's attachment ends.
- `a-domains-stranger-writes-by-connecting-again.py`

## fronts2-4: two domains write one private volume that was plugged into both

- **Class and promise.** Lost data, from a slip. libvirt.md: "Two domains can write one volume only if it is shared". Release 0.3 has it too.
- **Seen** in 3 runs of 3. The second domain overwrote the first's block.
- **Cause.** A plugged disk has no attachment and no `.clients` note, so nobody is a stranger.
- **Fix to try.** The hook could note each running domain's process at `started`. A gateway can then let only the first such process write a private volume.
- `two-domains-write-one-plugged-volume.py`

## fronts2-5: a gateway in a container lets a replaced VM write, on the Unix socket too

- **Class and promise.** Lost data, from one restart. N25. This is leads-8, which the known issues admit only for TCP and tunnels. The manual advises NBD for a gateway in a container. Release 0.3 has it too.
- **Seen** in 3 runs of 3 with the gateway in a PID namespace of its own. The old QEMU overwrote the new one's block.
- **Cause.** `SO_PEERCRED` gives zero there, so `process_at` in `daemon/src/gateway/origin.rs` makes every client anonymous. By reading, the guards against strangers and of k-7 are off too.
- **Fix to try.** Use the inode of `SO_PEERPIDFD`, from Linux 6.9. Otherwise have the gateway warn, and have the manual ask for the host's PID namespace.
- `a-gateway-in-a-container-lets-a-replaced-vm-write.py`

## fronts2-6: a migration freezes its guest if QEMU itself writes on the target

- **Class and promise.** Hang and false report, from plain use. P114 and P66. Release 0.3 has it too.
- **Seen** in 3 runs of 3 with a qcow2 image on the volume that has a persistent bitmap. The domain stayed paused on both hosts for the 45 s that were watched.
  `status` said "Healthy" and named no write, `volume confirm` was refused, and `virsh domjobabort` did nothing. Destroying the target let the source go on.
- **Cause.** QEMU marks the bitmap as in use before the guest runs. That write waits for the source's release, which waits for the guest to run. The witness says `Deciding` meanwhile, so the leader never hears of the write.
  By reading, firmware variables on a volume would do the same. They need libvirt 9.2, and were not tried.
- **Fix to try.** Let the source's hook or witness say that its QEMU has completed the migration. At least bound the wait in `Deciding` and refuse the write, so that the migration fails.
- `a-bitmap-freezes-a-migration.py`

## fronts2-7: after a reload, a guest that zeroes its disk's start can never write again

- **Class and promise.** Wrongful errors, from plain use. P20 and P76. qemu.md allows that refusal only for a first write. **It is new:** release 0.3 passes.
- **Seen** in 3 runs of 3. A QEMU had written a shared volume, and its gateway was reloaded. Its zeroing of the first 32 MiB got `EPERM`, and so did its next plain write.
- **Cause.** `Entry::has_written` is not carried through a reload, so `note_wipe` takes the next write for the first. reload.md says that dropping it is safe.
- **Fix to try.** Keep it in `Rank`.
- `a-reload-makes-a-guests-zeroing-look-like-a-copy.py`

## fronts2-8: a migration that follows a cancelled one leaves its guest unable to write

- **Class and promise.** Hang until `volume confirm`, from plain use. P114, and libvirt.md: "There is nothing to do before or after". **It is new:** release 0.3 passes.
- **Seen** in 4 runs of 4, over both transports, and three times under random faults. A plain migration was cancelled, and the next was `--p2p`. It succeeded, and the guest's write still waited 15 s later. The other three pairings passed.
- **Cause.** libvirt 9.0's record then has no `<job>` when it calls `stopped`, as a second hook showed. So `ending` in `ballast/src/cli/libvirt/daemon.rs` says `Final`, and the source never departs.
- **Fix to try.** With no job, and a domain that is paused for a migration, go by the domain's log, which by then says "shutting down, reason=migrated".
- `a-migration-after-a-cancelled-one-never-writes.py [vhost]`

## fronts2-9: a replaced domain writes its shared volume once it has been migrated

- **Class and promise.** Lost data, from one fault and a slip. N25, "even if it is then migrated". mends6-2 concerns only saved images. Release 0.3 does not refuse that domain at all.
- **Seen** in 3 runs of 3, on vhost-user-blk. The old domain's waiting write landed on its successor's block. On NBD the migration itself fails.
- **Cause.** On a shared volume `Arrive` meets no hindrance and makes no target, and the new QEMU has a new origin.
- **Fix to try.** As for mends6-2, record where each domain last began. Hold an arrival's writes until that instance departs, at least while the volume has replaced clients.
- `a-replaced-sharer-writes-once-it-is-migrated.py`

## fronts2-10: a sharer that is cut off from the monitors outdates no image

- **Class and promise.** Old memory on a newer disk, from one cut. N23. This was a lead of mends6. Release 0.3 has it too.
- **Seen** in 4 runs of 4. Another gateway's client wrote the volume 6 s after the save, and the image was restored, though the disk was not `<shareable/>`.
- **Cause.** A save is vouched for without waiting for other holders to heed their shut doors (`step.is_end()` in `monitor/src/leader/doors.rs`).
- **Fix to try.** Vouch only once every other holder has heeded or has been ended.
- `a-cut-off-sharer-outdates-no-image.py`

## fronts2-11: a failed migration's target writes a shared volume beside its source

- **Class and promise.** Lost data, from one fault and no slip. N24, and libvirt.md: the volume stays with the source "even if libvirt leaves the target running too". Release 0.3 has it too.
  qemu.md warns against sharing a volume in order to migrate it, but the known issues lack this, and a volume may be shared for its own sake.
- **Seen** in 3 runs of 3. The source's guest read the target's bytes in place of its own. A guest that checks its writes also met it once, when the target's libvirtd was killed at a random moment.
- **Cause.** That of fronts2-9: on a shared volume, an arrival may write at once.
- **Fix to try.** Give an arriving domain a target's attachment on a shared volume too, and free it at its source's `Depart`. That would mend both.
- `a-failed-migrations-target-writes-a-shared-volume.py`

## What held

- **Owed vhost writes.** Two vhost clients and one on NBD shared a clone through 227 kills, reloads, stops and pauses of gateways, 129 faults of nodes and 295 snapshots. All 360,628 answers were linearizable, by the checker of `record/`.
- **All three transports,** with hand-overs, forced attachments, rollbacks and 68 faults of gateways, gave 320,653 right answers by that checker.
- **A Linux guest under libvirt** checked its own writes to three disks through 157 migrations and 46 saves, most with a fault or a reload. It needed an operator only for fronts2-8, and for one image that libvirt.md says is refused.
  Of 28 more migrations in which a libvirtd was killed, one showed fronts2-11, and none harmed a private volume.
- **Orders during reloads.** In 111 reloads, none of 366 deletions, rollbacks, renames, attachments, unsharings and openings elsewhere got past an open volume.
- A stranger on vhost-user-blk stayed refused through a reload and a crash. A vhost guest with a snapshot outlived a reload back to release 0.3.

## Leads

- k-60 is wider than its row. A mirror of a disk that QEMU encrypts wiped it through a bare name on the Unix socket, though the source had written, in 3 runs of 3.
- By reading, a read-only disk's arrival leaves its `.starting` note, which admits strangers, and an unplugged disk leaves its `.clients` note.
- By reading, once an NVMe host has read beside an attachment, `has_reading_host` makes every other host of that bare name on the gateway read-only.
- By reading, Cinder's driver takes an update of one record to another host for a migration, whose source nobody will detach.
- Cinder was only read. Real NVMe hosts, TLS, post-copy and a newer libvirt were not tried.
