# An attempt to break the hand-over (c0867fc6) and the guard against copies (6df8cfd7)

The scripts belong in `known_issues/leads/`, and use its rig unchanged. Each find showed in two runs of two at f5764825, and its control passed.
The script of mends4-5, and that of mends4-3 with `mixed`, need `OLD_BALLAST` to be release 0.3.

## Data is still lost

**mends4-4: a mirror wipes a volume through attachments** (`a-mirror-wipes-a-volume-through-attachments.py`, also with `token`). qemu.md promises `EPERM` while another client has the volume open.
All 64 MiB were zeroed on a shared volume with two attachments on one gateway, and on a private one whose two ends had one token. Release 0.3 does the same.
`note_wipe` looks for a local source only at the bare door, and the leader looks only at other gateways. Count an older client at any door that may write.

**mends4-5: a mirror wipes a shared volume before `upgrade finish`** (`a-mirror-wipes-a-shared-volume-before-upgrade-finish.py`). Every daemon was new, the ends used two gateways, and all 64 MiB were zeroed.
`Writer::Wipe` needs format 9, but the manual's promise has no such condition. In format 8 the gateway could refuse every such first write to a shared volume.

**mends4-6: a look at a lost source's disk frees its target** (`a-look-at-a-lost-sources-disk-frees-its-target.py`, also with `crash`; N24). A stale write waited at a target, and the source was killed or its gateway restarted.
Then `qemu-img info` on the source's token ended the source's attachment, and the write landed on its data. Release 0.3 does not hold that write at all.
By the code, `Source::Lost` is forgotten when the lane lets the volume go, the next opening clears `is_source_lost`, and the tool's goodbye counts as the source's. After a loss, accept a close only from a client that has written.

**mends4-7: a vhost source's crash frees its target** (`a-vhost-sources-crash-frees-its-target.py`; N24). attachments.md says that the write waits if the source has died. After SIGKILL of a QEMU on vhost-user-blk, it landed.
Release 0.3 lets it land even sooner. `parting` in `vhost.rs` takes every hang-up for `Closed`. It should be `Died` unless rings that had run were stopped first. The script's QEMU has no guest, so its rings never run.

## A completed migration waits for an operator

c0867fc6 caused these, and release 0.3 passes each script. They break P83.

**mends4-1: a migrated guest with no attachment never writes** (`a-migrated-guest-without-an-attachment-never-writes.py`, also with `replug`). A libvirt domain started on a shared volume, which was then unshared.
Or its disk was unplugged, released as libvirt.md says, and plugged in again. After `virsh migrate` its write still waited 15 s later.
The hook's note makes the departure say `was_attached`, and `release_domain` takes a domain with no attachment for a replaced one. The monitors should decide that from their own record of evictions and bars.

**mends4-2: a retried Cinder migration never writes** (`a-retried-cinder-migration-never-writes.py`, with `cinder_retry.py`). A failed migration had left its target's record. The driver admitted a migration to a third host,
and after the source's detach both targets stayed `migrating`. The driver should refuse a second target while the guest still runs on its source.

**mends4-3: a closed source does not free its target** (`a-closed-source-does-not-free-its-target.py`, also with `mixed`). attachments.md says that a close is enough.
It is not if the source has the bare name and has not written on that connection (`note_parting`). Nor is it if the monitors are new and both ends use one gateway of 0.3 (`Write::source`), though a detach then frees the target.

## What held

- Under libvirt, 22 migrations through two rolling upgrades from 0.3 needed no command. One upgrade began with the monitors, and one with the gateways and hooks. The guest had NBD, vhost, read-only, shared and hot-plugged disks.
- So did 15 migrations that were peer to peer, tunnelled, not live, paused, persistent, parallel, in quick succession or after a restore.
- So did 10 that followed a cancelled migration or a fail-over, half in each format. Two more failed after a gateway's restart, which pauses an NBD guest as documented, and the volumes stayed with the source.
- Of 60 hand-overs by hand in five mixes of releases and formats, 50 went ahead, including all 20 with a detach. The other ten are mends4-3.
- `--migrate-disks` of a shared volume was refused, by its bare name and by tokens.

## Changed tests

These were read and not run. They are as strict as before under the new rule, with three exceptions.

- `a_guest_migrates_away_from_a_dead_gateway_*` now runs `volume confirm`, so it no longer shows N27 without an operator. The changelog records that cost.
- The second half of `moves.py` detaches the source before it checks that the source's late write is refused, which now tests only the detach.
- The sabotage `mirror-is-refused.patch` now also pretends that the source has closed. It is a grosser fault, so the seeds need no longer notice a mirror that is held and not refused.

## Leads

- `_confirm_last_host` confirms whichever target is left. After mends4-2, detaching the rightful host would give the volume to the failed target.
- `check_detach` refuses while the source is connected and the guest's only waiting write is a trim of 1 MiB or more. That could fail Cinder's detach.
- Post-copy could not be tried, since this QEMU refuses it. Real NVMe hosts, and a restart of libvirtd during a migration, were not tried.
