# An attempt to break b583f2bc, f2d20e13 and 8d003eec

The program was f5764825, as separate processes. The scripts are in `rescue/`, and use that folder's `rig.py` and `damage.py` unchanged. Each control passes.

## mends5-1: `status` lists the current disk last

This loses confirmed writes, and breaks N72. The fix caused it: release 0.3 lists the right node and loses nothing, and so does this release before `upgrade finish`.

With `trust-disks` on, two members return from a power cut on disks that have gone back a little. They lead for a moment, until the gateway's proofs stop them. The third returns with every write, and is listed last. Following the list lost 16 of 16 writes, in 5 of 5 runs.

`Holder::outranks` compares positions, and so intervals first. The old copies have led in a later interval, and only a disk that was put back is protected from that. A fix to try is to rank a copy by its last entry from before its disk came into doubt.

The script is `status-lists-the-current-disk-last.py`.

## mends5-2: a salvage takes another node's copy, and overwrites the one that was named

This loses data and gives a wrong answer. The fix caused it: release 0.3 loses nothing, nor does this release before `upgrade finish`.

The newest image is damaged, so the operator names a node with an older, sound one. The command says "node-0 now has the copies that count", as its help promises, but goes on from the damaged image. All 64 blocks that node-0 had whole then gave EIO, in 4 of 4 runs. Without damage, the volume reads as the other node's image.

`groups_to_salvage` means to obey such a choice. But a tie in any idle group sets `is_ever_best`. A fix to try is to take groups from other nodes only if the named node is the first that `status` lists, and to say which were taken from whom.

The script is `salvage-takes-another-nodes-copy.py`.

## mends5-3: after a restore, an older image outranks the best, whose salvage is refused

This loses data, and breaks N72. Release 0.3 gives the same bad advice, but lets the operator name the right node. The refusal is new, and also shows with a backup that 0.3 made.

After a restore the operator tries another image in node-0. It is older than node-2's, but is listed first, and `node salvage node-2` is refused because node-0 "may hold more". Following that lost 256 of node-2's 768 blocks, in 5 of 5 runs.

After `note_stranded`, any disk of an earlier life counts as put back, and that outranks a longer log. A fix to try is to keep the position that the restore found, and to count a disk as put back only if it is beyond that.

The script is `an-older-image-passes-for-a-disk-put-back.py`.

## mends5-4: a salvage still passes over a better node that is down

This loses data, against the runbook's "A salvage leaves a group if a better node is down". Release 0.3 has it too. It is a case of rescue-11.

The node with the newest image starts first, and is down again when the others start on older ones. The salvage that `status` offers is accepted, and lost 1,024 blocks in 4 of 4 runs. Another paragraph of `status` does say that the groups' data is on the absent node.

A node is asked only while a group is stranded. One that was never asked is judged by its past, which here is no better than the others'. A fix to try is to wait for every absent holder that has not answered and is not known to be blank.

The script is `salvage-passes-over-a-node-that-was-never-asked.py`.

## mends5-5: a flattening ends while a salvage is due, and the clone reads zeroes

This loses data that the cluster still had. Release 0.3 has it too. It is a case of rescue-6, and not the one that its page leaves open, since the flattening ends after the disks have gone back and the monitors know it.

Three of twelve disks go back during a flattening. The rest of the clone is in other groups, so the flattening ends and lets go of the parent while `status` asks for a salvage. Afterwards the unwritten clone read 1,024 blocks of zeroes while its parent was whole, in 3 of 3 runs.

Only the salvage begins flattenings again, and by then there is none. A fix to try is for `note_flattened` to finish nothing while a group is stranded.

The script is `flattening-ends-before-the-salvage.py`.

## Clusters that release 0.3 made

After `upgrade finish`, the two scripts of rescue-6 and that of core1-4 passed, once each. Before it, all three still show their bugs, as the journal says: a clone read 512 blocks of zeroes, an import said "Imported" with 7,936, and the first node listed lost 512. A restore from a backup of 0.3 passed the script of rescue-11.

## Tests that were changed

- `upgrades/power_cuts.rs` is as strict as it was. It only delivers two real signatures first, and no assertion has changed.
- 8d003eec deletes `guests/reload_storm.rs` and does not say so. A later commit has brought it back unchanged.
- The other changes to tests are additions.

## What held

Each of these ran once.

- Two clones were flattened under 5,019 writes and 25 orders of `declare-lost`. Both read right after their parent was deleted, and again after a restore from a backup made meanwhile.
- An import whose input ended while groups were stranded waited, and then failed.
- Four other histories of old disks were ranked rightly: a member that had just been dropped, a slightly newer image that came late, a second image without a restore, and the newest image put in after a restore.
- With `trust-disks`, two monitors waited for the third, and kept the order.
- All 60 clients that opened an attachment after a resize got the new size. A read-only credential can still export.
- A leading monitor with a full file system and no spare room held up no order. It gave up the lead, was named by `status`, was not counted by `monitor ok-to-stop`, and obeyed SIGTERM.

## Leads

- After a restore with unequal images, one salvage of the best node leaves groups stranded, and does not say so. A second is needed, so `--wait` probably never ends. Release 0.3 needs two as well.
- An import may end before the salvage as a flattening does, if only some groups are stranded.
- The sweep for reclaiming, the limit on usage questions, the reload that is put off and the certificates that a restore records were only read.
