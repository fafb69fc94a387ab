# Telling a migration's hand-over from a copy of its disk

**The problem.** The first write on a migration's target takes the volume from the source ([attachments](attachments.md)). With `--copy-storage-all` that write is not the guest's.
It comes from QEMU's mirror, while the guest still runs on the source, and it [puts old blocks back](bugs/migration-copied-a-volume-onto-itself.md). The hook needed a fact that tells the two apart.

## What QEMU and libvirt do

We put a tap on each side's NBD socket, and logged the hook's calls beside it. This is QEMU 7.2 under libvirt 9.0.

| case | on the source, around the target's first write | the target's record says |
| --- | --- | --- |
| plain | FLUSH, 290 ms of nothing, and FLUSH and DISC 15 ms before that write. `release` follows 200 ms later | running |
| post-copy | It stays until the last page has gone, 15 s after the guest had begun to run on the target | running, post-copy |
| mirror, guest writing | block status, reads, and the guest's writes | `migration in`, phase `prepare` |
| mirror, guest paused | block status and a read before that write, and nothing after it | the same |
| mirror whose own target has `discard=unmap` (QEMU alone) | **QEMU begins by zeroing the whole volume.** That wiped ours | |
| cancelled | No hook runs. The target has written nothing, and closes without DISC | phase `finish3`, paused |

The target's hook is called at `migrate`, `prepare`, `start` and `started`, all before anything is copied. No hook runs when the guest is resumed. On vhost-user-blk
QEMU can neither mirror nor use post-copy, so every write there is a guest's.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| The source's gateway says whether its guest still runs | A guest that is idle or paused looks like one that has left. The mirror's block status gives it away only if the mirror does not zero first. This is what remains where there is no libvirt. |
| Hold the target's writes until the source closes | A post-copy guest could not write for the whole migration. The mirror of a paused guest would hang, and its zeroes would land when the operator destroyed the source. |
| Ask libvirt for the *source's* state | A domain that was paused before the migration is paused in both cases. |
| Refuse at `started` if the job has the flag for copying storage | The record does not say which disks. That would refuse `--migrate-disks vdb`, without which a domain with a local disk cannot move. |
| Demand `<shareable/>`, which libvirt does not copy by default | A running domain cannot be given it, and `--migrate-disks vda` overrides it. |
| Give the gateway a QMP socket, by editing the XML at `migrate` | The gateway would control QEMU, and libvirt marks such a domain as tainted. |
| The gateway runs `virsh` | It would need access to libvirt, and the state can lag behind the guest's first write. |
| **A witness on the target reads libvirt's record after the write has come** | |

## Why the witness is right

libvirt writes its record before each phase, and leaves `prepare` before it resumes the guest. So if the record still says `prepare` after a write has come, the write is no guest's. The converse is false:
we first meant to take any later phase for a hand-over, but the cancelled migration showed `finish3` too. So the witness waits until the domain is running, or is paused for another reason than its migration.

Only root can read the record, which is why the hook starts a process and the gateway does not look itself. Once the guest has arrived, the witness leaves a note and ends, so it lives only as long as the migration.
If it has been killed, or the record is not where libvirt usually keeps it, the gateway says that it does not know, and the source is asked. The record's format is libvirt's own, and only 9.0's was tried.

Under a system daemon that ran as root, two post-copy migrations of 16 s each passed the volume to the target 6 s and 8 s before the source ended, with no error. Two mirrors failed within 2.5 s, and the guest went on.
The suite's daemons run in user namespaces, which have no post-copy, so there a test plays libvirt's part for that case.

## A replaced domain that migrates

Our first version had a hole, which a review found. A hypervisor is cut off, its domain is started elsewhere, and the hypervisor comes back and is emptied by migration. The stale guest has the right UUID,
and the witness rightly says that the write is a guest's, so it took the volume from its successor. No hook is told where a guest comes from.

Refusing every arrival while some gateway is barred would tie the successor to its host for as long as the old one is dead. So such a target stands, but takes the volume from nobody. It gets it when the rightful holder is
released in the phase `confirm3` of a migration, which only a source that has succeeded reaches. Only one target may stand meanwhile, so that is its own. The price is that the successor's first write waits for its source's release.

That departure also shows that no mirror is under way, so the target becomes an ordinary writer. Before, a disk that the guest had yet to write needed the monitors for its first write, however much later.
The review also found that a domain's start lifted the bar on *another* domain that had been shut out on that hypervisor. Such a start is now refused.

## Saved domains

libvirt calls `release` alike for a shutdown and a save. If every release vouched for a saved image, then one could save, boot afresh, shut down and restore the old image onto a changed disk.
The record names the job at `stopped`, so only a save vouches, and a restore that failed before its guest ran. A new or renamed volume fits no saved domain. A reviewer found [two more ways](bugs/saved-1-stale-memory-was-restored.md), which are mended.

An older image of a domain that has been saved again is harder. Nothing in the XML of a domain that was booted afresh tells one run from another, and a hook cannot edit it then.

| option | outcome |
| --- | --- |
| A child of the hook stamps each run with `virsh metadata` | Not built. `virsh restore --xml`, which a move between hosts needs, would lose the stamp. |
| Refuse every restore once two images may exist | Not built. The second ordinary save and restore would need an operator. |
| **Find the image among the daemon's open files, and compare its time with the start of the run that was last saved** | An old image that has been copied without its time still passes. |

## Without the witness

Where no witness runs, the first version let any write through if the source was quiet for 0.2 s. That guesses: an idle guest is quiet too. A copier that asks for no block status won, and so did any while the source was disconnected.

| option | outcome |
| --- | --- |
| Always wait for the source to close or be detached | Not built. It is the simplest, but QEMU's source stays connected until somebody ends it, so every plain migration would stall its guest until then. |
| The source remembers *where* it has read | Not built. A database reads a page and then writes it, so its first write would usually wait. |
| **The source remembers *what* it has read, and where** | A copy can write nothing else, but for zeroes. A guest's write waits only if it puts back just what was read. It costs 1 MiB and a hash of each read, while a target stands. |

That memory dies with the lane, and a lane that loses its client gives the volume back. Either is put on record, and the target then waits for the source's detach. The 0.2 s remain, but guard no data: they only fail a target whose source plainly runs.

The hook refuses a migration that copies disks if a shared volume among them is not marked `<shareable/>`. On one gateway's bare name, a remote connection may not begin to write once an older one that has written asks for block status.
We first left out "that has written", but a backup that reads a running VM's volume would then give that VM errors after a reconnection.

## A false alarm about restores

A reading suggested that a restore of the monitors could revive a source whose successor had written, since a hand-over does not wait for a node to hear of it, as `detach` does. We built that wait, and its test then passed without it.
A node holds each request until it has the map of the volume's grant. So no successor reads or writes before some node knows of the end. The wait was removed, and the test stays.

## What cannot be told

A target that writes data which it got before it was attached, or from a snapshot, is taken for the guest. A guest may well have such data in its memory.

A guest that reads A, writes B and writes A again sends the same bytes as a stale copy. So where two clients may both write, no rule refuses the one and allows the other.
Local clients of one bare name are offered `MULTI_CONN`, and may rightly ask for block status on one connection and write on another.

## An independent attempt

A reviewer ran two libvirt daemons as root, with a guest on NBD that compared its disk with a copy in memory. It tried `--copy-storage-all` plainly, on a paused guest, with the target's gateway killed and with the source's dead.
It also cancelled a migration, destroyed its target, killed each gateway during one, restarted the gateway between a save and its restore, and replaced a domain whose gateway was paused. The guest lost nothing, and the replaced one wrote nothing.
`--copy-storage-inc` and a tunnelled copy failed in libvirt, before any write. On vhost-user-blk the faults in a plain migration and the replacement held too. There the replaced domain could be saved, and its image was then refused.

With `--copy-storage-synchronous-writes` the write was refused three times of three, but once the source's QEMU 7.2 then aborted on a corrupt heap. We have not traced that.
A first alarm, that the mirror won, came from a build with a fault planted in it.

## What went

The hook's sharing, with its wait of 5 s for the source to close, the search of `/proc` for QEMU's arguments, and the revision that a keeper remembered. The ticket in the domain's XML stays, since `prepare` must know
whether to take the volume or to stand beside its holder, and libvirt has no record yet. There is one new constant, the 20 ms between the witness's looks, and it decides nothing.

Without tests, the hook and its part of the gateway had 326 lines, and now have 894. Of those, 207 recognise disks.
