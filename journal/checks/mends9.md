# An attempt to break 23c65e8c, a4c1ec84, 43f134d7, a9b74860, 1a9fd2aa and f77bce3d

The program was that of 66586acd. Each script's control has passed. The causes come from reading the code.

## Lost data

**mends9-1: a reload hides a copy of a volume onto itself.** QEMU mirrors a disk through one gateway's bare name, and its guest has yet to write. After a reload the guest writes, and 1 MiB of that confirmed write goes back to its old data (2 of 2 runs). Release 0.3 loses it too.
qemu.md says that such a copy gets `EPERM`, and reload.md that it shows itself again. A reload drops `doors.copies`, but keeps that the target has written, so `look_for_copy` never looks at it again. Carry the pairs through the reload. The script is `leads/a-reload-hides-a-copy.py`.

**mends9-2: a gateway's restart lets a second domain have a plugged volume.** A private volume is plugged into a domain on NBD, and the gateway restarts in good order while that disk is idle. It is then plugged into a second domain, which overwrites the first's block (2 of 2), as under 0.3.
If the second has it `<readonly/>`, the first is taken for the newcomer, and stays paused with an I/O error (2 of 2). That half is new. libvirt.md says that two domains can write only a shared volume.
`plugged::is_second` sees only clients that have connected again. Note the first domain too, for as long as its process lives. The script is `leads/a-restart-lets-a-second-domain-have-a-plugged-volume.py`, also with `reader`.

## Plain use that worked under 0.3

**mends9-3: one sharer's backup bars another.** A QEMU runs `drive-backup` to a file. Five seconds after that has ended, another sharer on its gateway makes a first write of 64 KiB, and gets `EPERM` for that and the later ones (2 of 2).
If the first had only read, the second is barred in the middle of its work, when the first writes (2 of 2). The journal allows for a rare `EPERM`, but the known issues do not name it. Neither `last_mapping` nor `doors.copies` ever expires.
Require that the write carries what the other has read from that place. The script is `leads/a-backup-bars-a-sharer.py`, also with `later`.

**mends9-4: a trim keeps a closed source attached.** After a completed migration over NBD the source quits in good order, while a trim of 1 MiB waits at the target. The manual's `detach` is refused, with the false words "has not closed".
That is so if both ends use one gateway (2 of 2, and 1 of 1 under Cinder), since only an unused lane sends `SourceWrote`. It is also so between two gateways before `upgrade finish` (2 of 2), which the journal admits.
Put the close into the source's answer. The script is `leads/a-trim-keeps-a-closed-source-attached.py`, also with `unfinished`.

**mends9-5: a migration after a commit never writes.** A domain has an external snapshot taken, migrates, runs `blockcommit` and migrates again. Its guest then waits for an operator (2 of 2). If it is saved instead, its latest image is refused (2 of 2).
`ArriveToRead` leaves a `.held` note, so the hook says `was_attached` of a domain with no attachment, which passes for one that has been replaced. Have the note say that it is a reader's. The script is `leads/a-migration-after-a-commit-never-writes.py`, also with `save`.

**mends9-6: Cinder refuses a cold migration while a neighbour migrates live.** Both instances have one multiattach volume on one host, and nothing fails (2 of 2). A cold migration makes the calls that `may_be_evacuated` looks for. The script makes Nova's calls itself.
Where the host's gateway answers, accept the detach, and cut the host off when the neighbour leaves. The script is `field/a-cold-migration-fails-while-a-neighbour-migrates.py`.

**mends9-7: a migrated reader keeps its neighbour from starting.** Two domains have one private volume `<readonly/>`. One migrates, and the other can then not be stopped and started where it was (2 of 2). The migrated reader's lane has stepped forward meanwhile.
Let `StartToRead` stand beside a holder that only reads. The script is `leads/a-migrated-reader-keeps-its-neighbour-from-starting.py`.

Two more migrations need a further command, as the changelog says, and needed none under 0.3. One has a source with no attachment that writes. In the other the source on NBD is killed after the migration, while a trim or a large write waits.

## What held

- Six migrations by hand of a Linux guest with nine disks, three on NBD and three on vhost-user-blk, mixed small writes, large writes and trims with attachments, bare sources and 0.3's `share` and `unshare`. No request failed, and only the cases above waited.
- Under libvirt, 16 migrations and 12 restores of a domain with a private volume, a shared one, a snapshot and a read-only volume needed no operator. They covered both fronts, format 8 and gateways of 0.3.
- In four runs, one of them begun under 0.3, a domain went on writing through a restart, a reload and a migration, and a tool could not.
- Three of four migrations under Cinder, with scripted NVMe hosts, needed no operator. The fourth is mends9-4.
- `nbdinfo`, `nbdcopy` and `qemu-img` read a snapshot rightly with its new listing.

## Changed tests

`attachments.rs` and the scenario `one-side-writes` are as strict about stale writes, and the case "left" is stricter. They no longer demand that a source which has written frees its target by closing, which is the intended change.
The script of the neighbour's leftover record is stricter, since it now goes on after the refusal. The other tests only gain cases.

## Leads

- A gateway's restart should lose `doors.copies` as a reload does.
- A neighbour's leftover record should still defeat an evacuation if that neighbour has been shelved or deleted.
- Two domains that had one volume plugged in under 0.3 have no `.second` note, so whichever returns first should win.
- The refusal of a host's NVMe device was not tried, since it needs a real block device.
