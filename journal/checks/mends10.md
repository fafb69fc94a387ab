# An attempt to break receipts, vouching, revocations and the list of replaced clients

This covers aa8fa731, fc66f2a7, 7976035d, 6213a46b, fbf0bf88, 940fc4d5, 74af1e0d and 43ed03f3, on real processes at b2629768. Every find needs a restore of the monitors, and every control passed.

## mends10-4: a restore serves a copy that later nodes have dropped (wrong answer; P79, P103)

Two nodes join after the backup. An older node is down while a guest writes, and the two new ones come back blank. A restore with every inventory and no option then serves the dropped copies with no salvage.
In 3 runs of 3, 4 of 32 reads gave overwritten data. With a backup from after the joins none did. Release 0.3 has it too, with 8 of 32.

`Hindsight::may_trust` counts only lost disks of the backup's own members. A fix to try is to distrust a lone complete copy whenever two other domains have disks that are lost, or that the backup does not know.
The script is `rescue/a-restore-serves-a-copy-that-later-nodes-dropped.py`.

## mends10-1: a second restore lets a replaced sharer in (lost write; N18, as 43ed03f3 extends it)

A shared volume's client is lost in a restore's stop, and its successor writes through another gateway. After a second restore, even from a new backup, the old client overwrites that write. It did in 2 runs of 2, and does with release 0.3.

`recall_lost_names` drops the mark for clients whose gateway has yet to speak. A fix to try is to keep the mark, with the epoch of its restore.
The script is `rescue/a-second-restore-lets-a-replaced-sharer-in.py`.

## mends10-2: a restore locks out a rightful person (caused by 940fc4d5)

A person who has ever been revoked by name, has been given another credential, and renews that after the backup, is told after the restore that it "has been revoked". The runbook says that later credentials still work.
It showed in 2 runs of 2, and release 0.3 passes.

`is_person_revoked` refuses every unrecorded certificate of that name for ever. A fix to try is to compare the time of its signing with that of the revocation.
The script is `guards/a-restore-locks-out-a-renewed-person.py`, with `restoring.py`.

## mends10-3: a second restore undoes a person's revocation (security; N55, and the runbook's word that revocations are kept)

An admin whom a restore has forgotten is revoked by name, and is refused. After the same backup is restored again, he deletes a volume. It showed in 2 runs of 2. Release 0.3 has no such command.

The order revokes no serial number, so the nodes hear nothing. A fix to try is a rewrite with a hash of the role and name.
The script is `guards/a-second-restore-undoes-a-persons-revocation.py`, with `restoring.py`.

## What held

- Over 5,000 commands on three nodes all succeeded, the slowest in 0.84 s. They ran in format 9, in format 8, and with nodes of 0.3 under new monitors. The faults were a killed or paused node, a killed leader with and without a node,
  and a kill or an orderly stop of everything that lost the markers and left one node away. A hung disk and a failing one were tried in the first and the last kind of cluster.
- Everything was killed within 0.1 s of `upgrade finish` under load, 8 times. All 24 disks said format 9, release 0.3 refused them, and no write was lost.
- After 4,200 deletions a risky restore set a finished and an unfinished import aside, twice. The finished one read rightly, with its later write.
- Rightful sharers returned after two restores, replaced clients of private volumes stayed out, and `forget-guests` held. A client that a libvirt domain had followed after a restore was refused.
- A `replace-authority finish` that a full file system had cut short could be given again, in 2 runs.
- Each monitor was renewed with `--revoke-old`, one of them again while another was down. A needed monitor was not revoked, a dead one was, and a node and a gateway were reinstated.
  Just after those renewals `monitor ok-to-stop` once said no with all three running. That errs on the safe side, and was not traced.

## Changed tests, which were read and not run

- Those in `deploy.rs` and `restore/tests/salvage.rs` are stricter.
- Those that use `create_unconfirmed` are as strict. `expect_another_history` ends one comparison of maps, in a story that forks on purpose.
- In `guests/forgotten.rs` the bystanders now keep their power. The assertions are the same, but the fault is milder: a power cut of all nodes, after which bystanders return first and the gateway is reloaded, is no longer run there.

## Leads

- `Replaced::take_back` leaves no rewrite, so a restore may refuse a sharer that had been taken back after a reload.
- After any restore, the code has `credential revoke MISSPELT --role admin` say "Revoked 1 credential".
- The salvage of fc66f2a7 and the API's queue of fbf0bf88 were not run.
