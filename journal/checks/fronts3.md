# A check of the clients and connectors at b527a7a2

Every find's control passed. Scripts in `field/` use a small NVMe/TCP host, and all but one run Cinder's own services with Nova's calls played. Those in `leads/` use real libvirt and Linux guests.

## fronts3-1: a replaced domain writes its shared volume if its gateway returns early

- **Lost data, from one pause of a gateway.** It breaks N25 and P128. It showed in 3 runs of 3, and release 0.3 has it too.
- The hook started the domain elsewhere. The old gateway woke before the successor's first write to the shared volume, and the old VM later overwrote the successor's block. Unlike in k-7, the volume had no other client.
- **Cause.** `sift_report` in `state/replaced.rs` forgives a lost client that has returned, even if its domain has begun elsewhere.
- **Fix to try.** Replace an earlier instance's client when its domain starts elsewhere, and not at the first write.
- `leads/a-replaced-sharer-returns-before-its-successor-writes.py`

## fronts3-2: cutting off both hosts lets a failed migration's target write

- **Lost data, from a failed migration and a reset of the volume's state.** It breaks N31 and P128. It showed for half of six volumes in each of 3 runs. Under 0.3 all six were overwritten.
- **Cause.** `_cut_off` detaches in the order of a set. If the source comes first, the target's waiting write lands.
- **Fix to try.** Detach targets first, or all hosts in one order.
- `field/cutting-off-both-hosts-lets-a-target-write.py`

## fronts3-3: a restore of the monitors hides hosts from Cinder

- **Lost data and a wrongful refusal.** It breaks N31 and P83, and showed in 4 runs of 4. Release 0.3 refused the successor's attachment instead.
- For hosts that were attached after the backup, a live migration was refused. After a reset, a forgotten host of a multiattach volume overwrote its successor's block.
- **Cause.** `_hosts` ignores holders called `unknown-N`, so `_attach` and `_cut_off_forgotten` miss them.
- **Fix to try.** Match them with the NQNs in Cinder's records, and count the rest as forgotten hosts.
- `field/a-restore-hides-hosts-from-cinder.py`

## fronts3-4: a reload or a leader's death strands a migration under Cinder

- **A hang, from one ordinary event.** It breaks P83 and P114. It showed in 5 runs of 5 with a reload, and 3 of 3 with the leader killed. **It is new:** 0.3 passed with a reload.
- The guest's first request on the target was a trim. The source disconnected in good order, but its detach was refused, and the trim went on waiting. By reading, a write of 1 MiB does the same.
- **Cause.** `check_detach` in `leader/handover.rs` takes the source for lost and the request for a copy. The driver only repeats the order.
- **Fix to try.** Let the driver say that its target is no copy, or keep the source's close in the monitors' state.
- `field/a-reload-strands-a-cinder-migration.py [leader]`

## fronts3-5: a migration's target writes a multiattach volume at once

- **Lost data, from a migration that fails with both sides running.** It breaks P114 and P128. It showed in 3 runs of 3, and 0.3 has it too.
- **Cause.** `_attach` shares the volume and makes a plain attachment, even if both records are of its only instance.
- **Fix to try.** Use `migrating` whenever the new record's instance has one on another host.
- `field/a-failed-migrations-target-writes-a-multiattach-volume.py`

## fronts3-6: a record that is updated to another host leaves the old one writing

- **Lost data, from one call of Cinder's API.** It breaks N31. It showed in 3 runs of 3 for each kind of volume.
- Without multiattach the new host's writes wait too, and the old host still wrote once Cinder called the volume available. Release 0.3 passed without multiattach, and failed with it.
- **Cause.** The driver sees the record's old connector, and is never asked to end that host.
- **Fix to try.** Refuse a new host if no record is pending or unplaced, or look for forgotten hosts again after the call.
- `field/an-updated-record-leaves-its-old-host-writing.py [single]`

## fronts3-7: an outdated image is restored if its disk has a token

- **Old memory on a newer disk, from plain use.** It breaks P135 and N23. It showed in 4 runs of 4, over both transports, and 0.3 has it too. A second domain with that token also started and wrote, against N20.
- **Cause.** The hook checks only `bare_disks`. libvirt.md says that it then "makes only the socket", but the known issues advise such attachments.
- **Fix to try.** Record and check saves for those disks too.
- `leads/an-old-image-is-restored-onto-a-token.py`

## fronts3-8: one reading NVMe host makes later hosts read-only

- **A wrongful error, from plain use.** It breaks P20. It showed in 3 runs of 3. **It is new.**
- **Cause.** Once a host has read beside an attachment, `has_reading_host` marks every host's new I/O queues on that bare name, even after the detach.
- **Fix to try.** Let each queue take its own controller's standing.
- `field/a-reading-host-makes-the-next-read-only.py`

## fronts3-9: a neighbour's migration shuts an idle sharer out

- **A hang, from one restart of a gateway.** It breaks P17, though the runbook admits that a rightful sharer may need `forget-guests`. It showed in 3 runs of 3 on NBD, and not on vhost-user-blk. **It is new.**
- **Cause.** The migrated neighbour counts as a client that came after the loss, so its write replaces the idle domain, which stays paused.
- **Fix to try.** Let an arriving domain replace no other domain's client.
- `leads/a-neighbours-migration-shuts-an-idle-sharer-out.py`

## fronts3-10: a stopping gateway leaves before its domain has departed

- **A hang, from an orderly stop during a vhost migration.** It breaks P83 and P114. It showed in 3 runs of 3. **It is new.**
- The gateway waited for the migration, which succeeded. The source stayed the writer, and the guest's write still waited 15 s later.
- **Cause, inferred.** The gateway ends when QEMU has migrated, before the hook's release can reach the monitors through it.
- **Fix to try.** Wait also until that domain's departure has been heard.
- `leads/a-gateway-stops-before-its-domain-has-departed.py`

## What held

- Linux 6.1 and 6.12 checked 35,482 requests over NVMe through 249 faults and orders, with no error or wrong byte. The three runs covered multipath on and off, secrets, digests and a timeout of 3 s.
- Four QEMU clients on TLS checked 10,690 requests through 22 reloads, 9 kills and 12 pauses.
- Discards were lost during `virsh blockcopy`, but so they were between two plain files. Without discards, four copies between volumes were right.

## Leads

- Post-copy was not checked. QEMU under libvirt said "Postcopy is not supported", and the kernel denies userfaultfd to unprivileged users.
- By reading, Cinder's older calls are refused if the source's connection is initialised again during a migration.
- `field/a-restore-lets-a-replaced-nvme-host-in.py` waits with `glob("task/*")`. A copy of that line once raised `FileNotFoundError`.
