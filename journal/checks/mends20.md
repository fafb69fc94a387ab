# mends20: sharers under Cinder and libvirt, at 8bbf1c97, d831e87e and 27500401

This check read c7bb9946, edee7477, 1c138710, 505b63e4, 0b076eb0, 5c61ff49, d831e87e and 27500401. It tried to break four of them under real Cinder and libvirt. Nova was a stand-in, and the runs of d831e87e used a debug build from before its last rebase. No find was run on 0.3. The scripts are in `crates/ballast/tests/known_issues`, and each find's control passes.

## Finds

| find | what was seen | runs | since | cause | script |
| --- | --- | --- | --- | --- | --- |
| mends20-1 | A sharer migrates live from a neighbour's host while Nova cannot be asked. Its writes then wait. | 2 of 2 | c7bb9946 | The refused detach frees no target. | `field/a-migrated-sharer-waits-while-nova-cannot-be-asked.py` |
| mends20-2 | A failed migration leaves its target's record. After the sharer's next move its writes wait. If that move is cold, the failed target can write. | 2 of 2 live, 2 of 2 cold | c7bb9946, for the wait | `settled_hosts` trusts the leftover record. | `field/a-leftover-record-stalls-a-sharers-next-move.py`, also with `cold` |
| mends20-3 | Some time after a restore, a sharer's hypervisor dies. It is started elsewhere, and its writes wait on a shared disk that is plugged in. The `volume confirm` that `status` names frees it. | 2 of 2 | d831e87e | `connect_sharer` takes any unknown instance for one that the restore forgot. | `leads/a-plugged-disk-is-taken-for-a-forgotten-sharers.py` |
| mends20-4 | As in mends18-2, a forgotten sharer overwrites its successor's block, if the monitors are restored a second time. | 2 of 2 | It is what remains of mends18-2. | Every restore clears `follows_restore`. | `leads/a-second-restore-frees-a-forgotten-sharer.py` |
| mends20-5 | A sharer has an old reservation left over. Its writes wait after a live migration in which every call succeeds. | 2 of 2 | 27500401 | `settled_hosts` counts a pending record that is older than the target's. | `field/a-leftover-reservation-stalls-a-migrated-sharer.py` |

mends20-4 loses data, against P128. The others stall a rightful guest, against P83 and P106.

With 27500401, mends20-1 and the live case of mends20-2 passed, once each. In the cold case the failed target no longer wrote, but the guest still waited. mends20-5 passed once on a copy of the driver that counted only an instance's newest record as pending.

## What held

- **Cinder's waiting target,** in 21 of 21 migrations that ran to their end, of which 11 were rolled back. Its write waited while the others wrote. That write ended once the source was detached, and did not land after a rollback. The cases were a reload of the target's gateway, a kill of each gateway or of all monitors, growth, a snapshot, a neighbour that left and a source that closed. Newcomers were tried only with a rollback. Three earlier runs stopped at that case, because the script gave a newcomer its neighbour's NQN.
- **A gateway that is stopped during a migration,** in 5 of 5 runs. It ended within 0.1 s of the migration, which was completed, cancelled or ended by `destroy`. The completed ones included a shared volume with a neighbour, and a second disk over NBD. Each of those guests wrote on its target.
- **A forgotten sharer** was held after one restore, in 4 of 4 runs. In two of them the restore had forgotten its successor too.
- **A held target on TCP:** the script of mends18-3 passed once.

## Tests that changed

The scripts of field-3, mends3-4 and mends3-5 now confirm a target before it writes. Their verdicts are the same, but they no longer show that a sharer with a leftover record can move unaided, which is mends20-2. No other test has become less strict.

## Not checked, and leads

- edee7477 needs a block device of the host, so it was only read. 505b63e4, 5c61ff49, 0b076eb0 and 2390e582 were only read too.
- mends18-2 over NBD gave no verdict, as the old guest's read did not end. `libvirt.md` says that a gateway's restart pauses such a guest, and our script did not resume it.
- By reading, a host stays a writer when its other instance leaves during a migration to it. That is wider than the text of fronts3-5c.
- By reading, a user of Cinder's older calls is made to wait if another instance's reservation is made between its own and its connection. Nothing then frees it.
