# An attempt on 69f43d58, 3a2e331a and 385cf792

The program was built from e1314aa9. "The earlier build" is from before all three changes. The scripts are in `leads/`, and each passed its control once. The causes come from reading.

## mends13-1: a reading guest hides a copy of its disk onto itself

- **Class.** Acknowledged writes are lost. The known issue k-60 does not cover this case.
- **It takes** QEMU's mirror between two clients of a private volume's bare name on one gateway, a guest that is reading, and a short stall of the link as the copy begins. `qemu-img bench` plays the guest, through the source QEMU's own connection.
- **Seen.** The copy was not refused, and 16 MiB of a later write went back to the old data. That happened in three runs of three with a stall of 200 ms, one of three with 20 ms, and none of three with no stall. The earlier build refuses the copy. Release 0.3 loses the data too.
- **Cause.** Since 69f43d58, the target's first write must match one of the last 65 `looks`. The guest's reads after each block status count as looks, and push the copy's first ones out. Only the first write is judged.
- **Fix to try.** Demand `is_followed` only on shared volumes, and there count an overflow since the target came as a match.
- `a-reading-guest-hides-a-copy.py`

## mends13-2: a lost backup stops a migrated sharer

- **Class.** A rightful guest hangs until an operator acts.
- **It takes** a read-only tool on the domain's hypervisor during an orderly restart of the gateway, a new sharer's write elsewhere, and a later live migration.
- **Seen** in three runs of three. The migration succeeded, and the guest's write waited. `status` names `volume confirm`. Release 0.3 and the earlier build pass.
- **Cause.** `Runs::follow` takes any replaced client for the domain, though that has written since. The journal gives this as the cost of mends11-4, but the known issues do not.
- **Fix to try.** Count only a replaced client that could be the departing QEMU.
- `a-lost-backup-stops-a-migrated-sharer.py`

## mends13-3: a machine that has returned is refused

- **Class.** A rightful client is refused.
- **It takes** a client on another machine that reconnects after an orderly restart and later closes, and then a write from a second machine.
- **Seen** in three runs of three, one of them on a shared volume. Release 0.3 and the earlier build pass.
- **Cause.** `note_returns` no longer clears an address. The journal gives this as the cost of mends11-3, but the known issues do not.
- **Fix to try.** We know of none that is safe, since an address does not tell a return from a tool.
- `a-machine-that-returned-is-refused.py`

## mends13-4: leads-24 remains if the other client is on the VM's gateway

- **Class.** An order is half done.
- **Seen** in six runs of six, with `volume delete --force` and `snapshot rollback --force`, on private and shared volumes. The order was refused, and had ended the attachment. The error now says so. Release 0.3 has the bug too.
- **Cause.** `check_other_clients` compares gateways, not clients.
- **Fix to try.** Have the monitors say whether the bare name has a client.
- `a-delete-refused-for-a-neighbour-ends-the-attachment.py`

## Changed tests, by reading

- `no_other_client_writes_through_a_running_domains_attachment` (3fbdf09a) is as strict. The write must fail, the same connection must then read the guest's word, and the gateway is killed while the tool is connected. It no longer plays a process that returns, and does not assert that one is refused.
- The set-up of `last_copy` (9826788d) is slightly weaker. It accepts a creation that is carried out but not confirmed while any link at all is held up, even one that carries no receipts. The seed's faults and checks of data are the same. Only links among monitors and nodes should count.
- The test of a lossy link (9826788d) has the seeds and limits of release 0.3, but is expected to fail. Its seeds run in parallel, so one's expected panic can hide another's failure of `caught == 1`.
- `a_guest_on_vhost_user_blk_migrates_live_to_an_attachment` (4726f50e) checks the same data, but demands less service. Its target used to write with no operator, and now gets `volume confirm`, as the changelog requires. It does not assert that the target waits until then.
- `questions_that_wait_for_stalled_groups…` (4726f50e) still demands that an order succeeds beside 64 waiting questions, but is slightly weaker, since that order is no longer about a volume. It should also create one, demand "has been carried out", and find it in the list.

The tests that the three fixes themselves change were not compared.

## What held

- A gateway with three lanes served within a second after each of 14 rounds of kills, restarts and reloads.
- Eight forced deletions and rollbacks succeeded, with an open attachment, a clone, a target or two sharers.
- Four migrations of a sharer on vhost wrote after a gateway's restart.
- The script `share-during-migration.py` saw no stale read in three.

## Leads

- Before `upgrade finish`, a volume that never moved under 0.2 got EPERM at its second orderly change of gateway. A restart of the monitors undid `forget-guests`. Each was seen once.
- A neighbour that has unplugged a shared volume may still count in `Runs::held_on`, and so free a stranded target.
- Real twins, images saved under 0.2 and processes that drop root were not tried.
