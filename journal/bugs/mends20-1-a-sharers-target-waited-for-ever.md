# mends20-1, mends20-2: a sharer's target waited for ever under Cinder

**Found by** an attempt to break the fix of [fronts3-5b](fronts3-5b-a-sharers-target-wrote-at-once-under-cinder.md), which had brought both.

**How it showed, and the cause.** If Nova could not be asked, the source's detach was refused before its target was freed. And a record that a failed migration had left made the instance seem to be on two hosts after its next move. A cold move even freed that record's host.

**Fix.** That refusal frees the target first. An instance that is already on two other hosts is refused a third, as on a private volume. One that leaves for a pending record frees no host.

**Tests.** `field/a-migrated-sharer-waits-while-nova-cannot-be-asked.py`, and `field/a-leftover-record-stalls-a-sharers-next-move.py`.

**Cost.** The leftover record must be deleted before a live migration. After a cold move the new host still waits until then, or for the command that `status` names.
