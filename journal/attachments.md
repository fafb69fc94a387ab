# Telling a replaced VM from its successor

**The problem.** A guest shows only a volume's name, and QEMU's handshake on reconnecting equals its first, byte for byte. A refused QEMU goes on trying for ever, and so does Linux 6.1's NVMe host.
So a VM whose hypervisor had been silent could come back and overwrite its successor's data (clients-6b), or a volume that had been rolled back (clients-2b). A live migration shared its volume,
and `--copy-storage-all` then mirrored the volume onto itself: from 7 to 62 acknowledged blocks went back in time, and the migration exited 0. Timers and guesses decided who might write, and each fix caused the next bug ([awaited-1 to awaited-6](bugs/awaited-1-flaws-in-awaiting-guests.md)).

**The choice.** An attachment is a record in the monitors, and its token is part of the name. What follows are the decisions within that. Options that are marked *reasoned* were not built.

## How a lane knows its clients apart

| option | outcome |
| --- | --- |
| One slot in the lane for each name, as imports had | *Reasoned.* The monitors have one holder for each lane and volume, so two tokens on one gateway would release each other's hold. That is the very case of a forced attachment on one host. |
| A message that says "cut this token off" | *Reasoned.* It would need its own repeats, its own answer, and its own place after an election. |
| **The grant lists the lane's *doors*, and each client comes in by one** | The revision and its heeding, which snapshots already need, carry the news. A lane heeds only once the writes of a closed door have ended. Imports became one more door. |

The first design counted only the writes of the clients that it cut off. A client that has just hung up leaves writes too, so the lane waits for every write that has no client. The story tries both.
An ended gateway says nothing, so `detach` also waits until every acting member has the map that ended it.

## When a write asks the monitors

To ask before every first write would break the promise that an open volume needs no quorum. So a door is open for writing from the start, unless the write would end an attachment, raise a bar, or outdate a saved domain.

## A migration's two sides

The target's lane stands *beside* the source's, with no lease and no right to write. So the source keeps its lease, where sharing cost each of its reads a round trip. Nothing has to end a failed migration in time, since a dead target harms nobody.

The hard part is the target's first write, which is the guest's in a plain migration and the mirror's with `--copy-storage-all`.

| what tells them apart | outcome |
| --- | --- |
| Nothing: the first write wins | *Reasoned.* The mirror would end a running guest's attachment, and its old blocks would land. |
| The source has closed the volume | *Reasoned.* It is exact. But the guest would wait until somebody ends the source's QEMU, which in post-copy is only at the very end. |
| The source has asked for block status, which no guest can | This was our first guess, and it was wrong. If the mirror's target has `discard=unmap`, QEMU first zeroes all of it and asks the source nothing. With real QEMU 7.2 that wiped a volume. |
| One question to the source: has it a write under way? | It was built, in `adf7a72f`. A source that sent 32 writes every 3 ms was ended within a second, since the one answer fell between two volleys. |
| **libvirt's own record on the target says whether the guest has been handed over** | It is exact, and it is used wherever the hook is. |
| **Without that: block status, or any write between two answers 0.2 s apart. Zeroes wait for the source's detach** | A copy that begins with data has asked for block status, and one that begins with zeroes never passes. The hand-over pauses for 0.2 s unless the source has left. |

What is left: without libvirt, a copier that is not QEMU's mirror can still win against a source that writes nothing for 0.2 s. Only one side writes even then, but the wrong one.

With a real guest and no libvirt, QEMU's `drive_mirror` onto the target's attachment fails with and without `discard=unmap`, and the guest's files are intact. Under libvirt, `--copy-storage-all` ends with "migration of disk vda failed: Operation not permitted", and no write is lost.

A refused target keeps its connection and gets EPERM. To cut it off would have made QEMU reconnect for ten minutes, where the migration should fail.

The first design let a bare name write whenever the volume had only targets, for a source that has no attachment. But a target that has been handed its guest, and has yet to write, could then take the volume back from a successor.
So a target remembers its source's gateway, and keeps writers on any other out.

The proposal let the next migration replace a target that had never written. That target may be running an idle guest, and be the next migration's source, so several may stand.

## Restores

| option | outcome |
| --- | --- |
| Suspend every attachment | *Reasoned.* Each restore would stop every VM until an operator had checked it, and a wrong confirmation loses data. |
| List changes among the 4,096 rewrites | *Reasoned.* About 2,000 starts and stops of VMs would make a backup too old to restore at all. |
| **List them beside the rewrites, with a limit of their own** | 2,048 changes take about 40 KiB of each checkpoint. Beyond that, only the attachments that the list does not mention are suspended. |

A token is 48 bits of a keyed hash of the volume's number and the attachment's, so a restore can make it again from the list. The list has only a hash of the holder, which is enough to know it when it next speaks.
A token that the list has forgotten too could be verified, but nothing says whether it has ended, so it is refused.

## What it cost, and what went

The ten new files have about 1,700 lines, without tests and without the bar. We had guessed 700 to 900 for both. About 280 lines went: a migration's sharing, and the record of who had taken a volume.
The two timers of a migration, of 60 s and 600 s, went with them. No new timer ends an attachment. The takeover keeps its 5 s, and the one new wait is the 0.2 s above, which can only add evidence.

A takeover now leaves an event, which `attach --force` prints, if a whole group has restarted since the old gateway last spoke. Only that gateway's proofs could then show [lost writes](bugs/own-2-a-gateways-evidence.md).

## Tests that were seen to fail

| without | fails |
| --- | --- |
| cutting a closed door's clients off | `a_forced_attachment_cuts_off_a_vm_on_the_same_gateway` |
| waiting for their writes | `a_detach_is_answered_only_once_the_holders_writes_have_ended` |
| waiting for the map to spread | `a_silent_holder_is_detached_only_once_every_member_would_refuse_its_writes` |
| waiting for the source to let go | `a_target_writes_only_once_its_source_has_let_go` |
| the second answer | `a_target_may_not_write_while_its_source_writes_now_and_then` |
| the restore's list | `a_restore_revives_no_token_and_forgets_none`, in which qemu-io wrote through the ended token |
