# The clients and connectors, at 62589170

This was an independent check of 62589170, on the unchanged programs. The scripts of finds that are still open are in `crates/ballast/tests/known_issues`. Paths of code are under `crates/`.

## clients1-1 (k-104): with its witness dead, a migration that copies the disk wipes the whole volume

- **Class and promise.** Lost data. P114 and N24.
- **It takes** one fault, a killed witness, and an idle NBD guest under libvirt 11.3 that is migrated with `--copy-storage-all --migrate-disks-detect-zeroes vda`. The migration hangs, `virsh domjobabort` has not ended it after 15 s, and the operator destroys the source.
- **Seen** in 3 runs of 3. All 4,096 blocks were lost. With the witness alive, the copy was refused.
- **Cause.** QEMU's zeroing waits at the target as `Writer::Unknown`. The source's release makes the target an heir (`monitor/src/state/domains.rs:219`), and an heir's write passes unless it is known to be a mirror's (`monitor/src/leader/doors.rs:220`).
  It is near attach-12, but nobody gives Ballast an order, so a fix in `volume detach` alone would miss it.
- **Fix to try.** Let an heir write only with `Writer::Guest`, or after its source's `Depart`. When a source is released in any other way, fail the writes that were already waiting.
- `./a-dead-witness-lets-a-copy-wipe-the-volume.py`

## clients1-2: two restores at once let an outdated image in

- **Class and promise.** Lost data. P135 and N23.
- **It takes** plain use: `virsh restore` is given twice at the same moment, for a defined domain.
- **Seen** in 4 runs of 4, each at the first try, under libvirt 9.0 and 11.3. All five synced files were gone. One after the other, 20 of 20 restores were refused.
- **Cause.** Both calls leave the one note `UUID.restoring` (`ballast/src/cli/libvirt/mod.rs:111`). The first `prepare` uses it up (line 123) and is refused. The second finds none, counts as a plain start, and is not checked at all. So a digest of the image would not mend this.
- **Elsewhere,** by reading. A `virsh start` that races a restore takes the note in the same way.
- **Fix to try.** Do not infer a fresh boot from a missing note. Have `restore` put a ticket in the XML, as `migrate` does, or have every `prepare` look for the domain's image among libvirt's open files. Either should mend leads-27 too.
- `./two-restores-at-once-let-an-outdated-image-in.py`

## clients1-3: a hot-plugged disk writes through another domain's attachment

- **Class and promise.** Lost data. N14, by which an attached volume's bare name is read-only, and libvirt.md: "Two domains can write one volume only if it is shared."
- **It takes** an operator's slip: `virsh attach-device` names a volume that another domain on that hypervisor has.
- **Seen** in 4 runs of 4, over NBD and vhost-user-blk, and under both libvirts. The owner read the other domain's bytes. If the owner's attachment is an operator's, the write does not land.
- **Cause.** On a domain's gateway, the bare name leads every client to that domain's attachment (`monitor/src/state/doors.rs:104`). That is the second half of leads-7's cause. But no bar is involved here, and no hook runs, so the fixes suggested for leads-7 and attach-21 miss it.
- **Elsewhere,** by reading. `virsh blockcopy`, another domain's `blockcommit` into a backing store, and any local tool.
- **Fix to try.** Have `started` tell the gateway QEMU's process, and let only that one write at a domain's door. Over TCP, find the process from the socket, or have the hook demand the Unix socket.
- `./a-hot-plugged-disk-writes-another-domains-volume.py [vhost]`

## clients1-4: under Cinder, a forgotten migration target takes an ordinary volume from its successor

- **Class and promise.** Lost data. P128 and N31. field-1 concerns only multiattach.
- **It takes** one fault: a live migration's target host hangs. The operator resets the volume to available and detached, and attaches it again on the source's host.
- **Seen** in 3 runs of 3. Ballast kept the target. It woke, overwrote the successor's acknowledged block, and the successor could no longer write. After an attachment on a third host, it was refused.
- **Cause.** `packaging/cinder/ballast_cinder/driver.py:260` cuts forgotten hosts off only if the asking host is not itself a holder.
- **Elsewhere,** by reading. Line 257 skips that too, for a host that the volume names. And the asking host gets its old token back, even one that is a target or has been refused.
- **Fix to try.** Before either early way out, cut off every holder that no record of Cinder's accounts for.
- `openstack/a-reset-leaves-a-forgotten-target-able-to-take-the-volume.py`

## clients1-5 (k-101): a guest that returns to an earlier target can lose its volume to a later one

- **Class and promise.** Lost data. P114.
- **It takes** operators' attachments, a guest that migrates from A to B to C and back to B without writing, late detaches of B and C, and C's QEMU resumed by mistake. NBD clients play the QEMUs.
- **Seen** in 3 runs of 3. C overwrote B's acknowledged block and took the volume. With D in place of the second B, C was ended.
- **Cause.** The same holder gets its old attachment, and so its old number. A first write ends only targets with lower numbers (`monitor/src/state/doors.rs:229`).
- **Fix to try.** Order targets by their latest `attach`, or refuse a repeated `attach --migrating` while a later target stands.
- `./a-guest-that-returns-to-an-earlier-target-can-lose-its-volume.py`

## clients1-6: a stale note of an arrival lets a later copy wipe the volume

- **Class and promise.** Lost data. P114 and N16, by which a first write of zeroes always waits.
- **It takes** no fault, but several steps. A domain migrates to a hypervisor, has its NBD disk unplugged, and ends. Later a plain QEMU with that volume is migrated there, and tries to copy the disk.
- **Seen** in 3 runs of 3. The mirror's zeroing took the volume from its running source, and the written block read as zeroes. Without the unplugging it waited.
- **Cause.** `release` removes a witness's notes only for disks that are still in the XML (`ballast/src/cli/libvirt/mod.rs:172`). The note "arrived" names only the volume, so it vouches for every later target there (`daemon/src/gateway/handover.rs:80`).
- **Fix to try.** Tie the note to one attachment, and remove it for each `.held` volume too.
- `./a-stale-note-of-arrival-lets-a-copy-wipe-the-volume.py`

## clients1-7: a saved domain with a read-only disk is restored onto another volume

- **Class and promise.** Wrong answer. N23, which makes no exception for such disks. libvirt.md says only that they are not attached.
- **It takes** plain use: a `<readonly/>` volume is deleted and made anew while its domain is saved.
- **Seen** in 4 runs of 4, under both libvirts. A file of the guest's mounted file system gave the new volume's bytes, with no error. Without `<readonly/>` the restore was refused.
- **Cause.** Only writable disks take the steps `Save` and `Restore` (`ballast/src/cli/libvirt/mod.rs:139` and `188`).
- **Elsewhere,** by reading. Backing stores, snapshots that are made again under one name, and volumes that are merely written or rolled back.
- **Fix to try.** Record a reader's save as well, for any number of domains, and let whatever outdates `Saved` clear those records.
- `./a-saved-reader-is-restored-onto-another-volume.py`

## clients1-8: Cinder's driver takes a new instance for a migration, and the old host keeps the volume

- **Class and promise.** Hang and false report. P106 and P128.
- **It takes** one fault: a host hangs, and the operator gives `openstack volume set --state available` without `--detached`. Another instance is then attached on another host.
- **Seen** in 3 runs of 3. The attachment succeeded, but the new instance's first write had no answer in 30 s. In both runs in which the old host reconnected, it wrote beneath the new instance. With `--detached` all was well.
- **Cause.** `driver.py:263` takes any record on another host for a migration's source, since "Cinder allows that only for one instance". After that reset it allows two.
- **Fix to try.** Choose `migrating` only if the records are of one instance. Otherwise refuse.
- `openstack/a-new-instance-is-taken-for-a-migration.py`

## clients1-9: an NVMe discard that is refused is half done

- **Class and promise.** Broken promise, of a minor kind. P32: a bad request harms nothing. `nvme/src/command.rs` says of this status that "nothing of it was done".
- **It takes** one discard with two ranges, of which one lies past the end.
- **Seen** in 3 runs of 3. The answer was "out of range", and the other range had been zeroed.
- **Cause.** Each range is submitted, and checked, by itself (`daemon/src/gateway/nvme/io.rs:167`).
- **Fix to try.** Check all ranges against the size first.
- `openstack/a-refused-discard-is-half-done.py`

## Earlier leads

- **guests2-1 did not show with QEMU 10.0.** Its script ran twice under `newer.py`, and the bar refused the guest.
- **k-103 shows without Ballast.** With a plain file and 256 MiB of memory, QEMU 7.2's emulation gave the guest wrong bytes in 2 runs of 2, at the fourth and fifth migration. On NBD with that size the guest's kernel crashed at the third.
  With the 262,152 KiB of `tests/guests/machine.rs`, 15 migrations on a file and 15 on NBD were right.
- **k-5 has one more way.** After `virsh save-image-define OLD XML --running`, an older image that had just been refused was restored, in 2 tries of 2. That command rewrites the image's header, so a digest must leave the header out. It has no script.

## What held

- **Every kind of request under faults.** Six workers sent 158,437 requests to a private volume and a shared clone, by NBD over TCP and Unix sockets, with simple and structured replies, and by NVMe. Among them were fragmented R2T writes, discards of up to 256 ranges, each kind of zeroing, and block status.
  A byte model checked 63,302 reads, and none was wrong or failed. There were 41 faults: nodes killed, paused and cut off, and gateways killed, stopped, paused and reloaded. Each worker had its own range, so writes to the same bytes never raced.
- **NBD with TLS.** 96,236 requests of up to 32 MiB, as many as 512 at once, were right while 1,351 other connections came and went.
- **vhost-user-blk under QEMU 10.** A guest that checks its own writes went through 68 rounds, of which 32 were migrations, and others pauses, resizes and resets. Most had a gateway killed, stopped or reloaded. Legacy virtio, rings of 16 and 1,024, and no indirect descriptors were tried. No byte or size was wrong.
- **The hook under libvirt 11.3.** Eight migrations passed: plain, peer to peer, parallel and suspended, on both transports. Four copies of the disk failed harmlessly. Eight older images were refused, in the raw, gzip, sparse and parallel formats, and the latest were restored. `<reconnect delay='0'/>` was refused.
- **`virsh snapshot-revert`** did not bring old memory back. libvirt itself refuses that for these disks, and refuses an internal snapshot that leaves them out.
- **Large volumes.** 264 blocks at powers of two and at the ends of volumes of 1 TiB to 1 PiB read back rightly over NVMe. Linux discarded an empty 1 TiB on limited disks with no timeout.

## Leads that were not tried

- Post-copy under libvirt 11, a system daemon, and a restart of libvirt during a migration.
- Any domain's release removes the witness's note for its volumes, even a domain whose start was refused (`mod.rs:172`). In a short window that could replace the killing in clients1-1.
- An arrival that is not believed counts as a plain start (`arrival.rs`, after 30 s or a racing start). A replaced VM could then get its volume, if its successor is shut off.
- `volume share` makes a target that may be stale a writer (`level_sides`), against N25.
- A bare name that an attachment has made read-only is still offered as writable over NBD and NVMe, as in leads-25.
