# An attempt to break the fixes of keys, orders and restores

It was made at 5a88b3b3, on real processes. Each bug showed in 3 runs of 3, and never in its control. Paths are under `crates/`.

## mends7-1: a restore lets a replaced client of a shared volume in

- **Class:** lost data. **It takes** a lost client, a successor on another gateway, and a restore. **Promises:** N25, and the runbook's "Stale VM".
- **What showed:** The old VM was refused before the restore, and overwrote its successor's block after it. It also did so if it was lost in the restore's own stop and replaced afterwards. Release 0.3 lets it in with no restore.
- **Cause:** A register is heard only when its own gateway opens the name, and sees only successors there. `recall_clients` (`monitor/src/state/bars/restored.rs`) then takes the client for merely lost, and no doubt bars a shared volume.
- **A fix to try:** Have gateways send their registers as they boot, and list a shared volume's replacements for the nodes.
- **Script:** `rescue/a-restore-lets-a-replaced-sharer-in.py`, also with `later`.

## mends7-4: a restore lets a replaced host in, and shuts its successor out

- **Class:** lost data. **It takes** a successor that connects to a private volume's gateway before the old client is found lost, and a restore. **Promise:** N25.
- **What showed:** The old NVMe host was refused before the restore. After it, that host reconnected first and overwrote the block, and the successor was refused. Release 0.3 lets it in with no restore.
- **Cause:** Only `Register::admit` (`daemon/src/gateway/register.rs`) sets `is_succeeded`, and only for clients that have already gone.
- **A fix to try:** Mark a client in the register when the monitors' answer names it as replaced, or when a later one is still served as it is lost.
- **Script:** `field/a-restore-lets-a-replaced-nvme-host-in.py`

## mends7-2: the old key outlives its replacement if the first monitor misses the last file

- **Class:** security. It is what is left of guards-4, and release 0.3 has it too. **It takes** the first monitor's being down during the copy of `finish`, and back for the renewals.
- **Promises:** P88, and `deploy.md`: "A monitor that has missed the copy then signs nothing".
- **What showed:** Every command succeeded. After a restart of each, 7 of 7 daemons trusted the old key, and its admin deleted a volume.
- **Cause:** A monitor records the retirement only as it signs (`daemon/src/api/signer.rs`). Clients ask the first one first, and it answers them all from the file of `switch`.
- **A fix to try:** Have each monitor record it when its file changes, and have `credential renew` fail if the authorities that it gets differ from the directory's.
- **Script:** `guards/a-stale-first-monitor-undoes-finish.py`

## mends7-5: a restore bars all rightful users of a shared volume from 0.2

- **Class:** availability. **It takes** a volume that changed hands under 0.2 and is open on two gateways at `upgrade finish`, and a restore of an earlier backup. **Promise:** the runbook's "Writes to a shared volume bar no gateway".
- **What showed:** Both sharers were refused. A cluster that 0.3 had made was not affected (1 run).
- **Cause:** By reading, 5a88b3b3. `doubt_taken_volumes` (`monitor/src/state/takers.rs`) lists shared volumes as `AllBarred`, though `is_doubted` spares them.
- **A fix to try:** List no shared volume, or bar only the gateways that are not its users.
- **Script:** `rescue/a-restore-bars-all-sharers-from-0.2.py`

## mends7-3: `volume export` mishandles signals

- **Class:** a command that fails or is half done. No data is lost. **Promise:** the changelog's "an interrupted `volume export` deletes its snapshot".
- **What showed:** An export that is started with SIGINT ignored, as a script's background job is, dies of one. b5730557 caused that, since release 0.3 goes on. As in 0.3, SIGHUP leaves the snapshot and the draft, and so does SIGTERM leave a snapshot that was still waiting for a stalled gateway.
- **Cause:** `Litter::watch` (`ballast/src/cli/litter.rs`) takes over ignored signals and omits SIGHUP. The deletion can arrive before the snapshot exists.
- **A fix to try:** Leave ignored signals alone, add SIGHUP, and let the order to create end before deleting.
- **Script:** `rescue/an-export-mishandles-signals.py`, also with `hangup` and `early`.

## Changed tests

- **`two-rewound` is as strict as at 62589170.** Its faults, timing and verdict are the same. It accepts every set-up that it did, and now also those in which the epoch moved with no lag or sideline. A wrong acceptance could only make it fail. The same holds for the scenario in `laggards.rs` that shares the set-up.
- `a_daemon_that_cannot_save_its_credential…` is as strict: it still demands an exact count, and a lower one.
- `rolling/faults.rs` is stricter, since its faults now reach all four hosts and not two.
- The script of Ceph's images keeps both cases, each with its own row.

## What held

- Eight whole replacements of the key revoked no daemon and left the volume readable: two each among kills, stalls and cuts of the monitors, and two with a restore in every step. Two of the eight came before `upgrade finish`, and were followed by a return to 0.3.
- A recorded retirement outlasted a restore in format 9 (1 run). In format 8 it did not, and a stale monitor revived the old key (1 run), which the design foresees.
- All 939 relative resizes from three clients counted once, while monitors were killed and paused. Ten odd sizes, names and limits crashed nothing.
- `upgrade finish` was refused in three arrangements with a gateway of 0.3, and accepted once that ran this release with fewer lanes. While that upgraded gateway was stopped it was still called old, which errs on the safe side.
- In one run each: a replaced client that reconnected before the monitors were up stayed out, as did one replaced through an attachment before or after the restore. Rightful sharers and a rolled-back volume's client were served. An outdated backup could be restored twice.

## Leads that were not tried

- Clients that a gateway of 0.3 lost are in no register.
- Ceph's `a:b` and `a_3Ab` get one name, and escaping can make a name too long.
- A report may replace any file that begins with `{"` or `<s`.
- The forgetting of machines' boots in 5a88b3b3 was only read, and not run under libvirt.
