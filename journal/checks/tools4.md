# The operator's tools, at 37bc1576

No confirmed data was lost, and no read gave wrong bytes. There are four finds. All ran on real processes of release builds, on three shared cores, with disks in memory.
The packages ran under systemd in a container, with disks in files. The scripts are under `crates/ballast/tests/known_issues`.

## tools4-1: monitors whose credentials have all ended never return

- **Promise.** `deploy.md` says that a daemon whose credential has ended can be issued another, and that `recover-admin` replaces an expired admin's (N56).
- **What it takes.** The whole cluster is off until its credentials end, which is at least a year.
- **What was seen.** Every command, those two included, said "no quorum" and "certificate expired", though each monitor had the signing key. That showed in 3 of 3 runs, and in one of release 0.3.
- **Control.** Monitors that have the package's layout and have never renewed sign their own again, and come back.
- **Cause.** `make_up_for_loss` in `daemon/src/monitor/credential.rs` does nothing if a renewal exists, or if renewals replace the given file.
- **Script.** `monitors-whose-credentials-have-ended-never-return.py`

## tools4-2: `upgrade finish` forgets a gateway that is only stopped

- **Promise.** `finish` is refused until every gateway has shown that it knows the new format, or is named with `--without` (P102).
- **What was seen.** A gateway of 0.3 with an attached client got SIGTERM. `upgrade status` no longer named it, and `finish` passed. The gateway started again and served nobody. That showed in 2 of 2 runs.
- **Control.** After SIGKILL, `finish` is refused and names it.
- **Cause.** `monitor/src/leader/upgrade.rs` leaves out, on purpose, a gateway that is down and has no volume open. `upgrades.md` does not say so.
- **Script.** `finish-forgets-a-stopped-0.4-gateway.py`

## tools4-3: `join` formats a disk whose two ends are blank

- **Promise.** No disk that holds anything else is used without `--force` (P81).
- **What was seen.** A file with ext4 at 1 MiB and no partition table joined, in 2 of 2 runs, and in one of release 0.3.
- **Control.** With a partition table's signature it is refused.
- **Cause.** `daemon/src/node/claim.rs` reads 1 MiB at each end.
- **Script.** `join-takes-a-disk-whose-ends-are-blank.py`

## tools4-4: after a restore, `reinstate` revives the wrong certificate

- **Promise.** `credential reinstate` takes a gateway back, revives only its latest credential, and is refused if the monitors cannot tell which that is (P133, N60).
- **What it takes.** A gateway renews after the backup, and is revoked by name. The monitors are then restored.
- **What was seen.** `reinstate` said that the gateway was a member again, but it stayed shut out. Its earlier certificate had become good, and a second `reinstate` said that nothing was revoked. That showed in 3 of 3 runs.
- **Control.** With a backup from after the renewal, the command is refused and says what to do.
- **Cause.** `to_reinstate` in `monitor/src/state/revocation.rs` takes the only certificate on record for the present one, though a restore forgets later ones.
- **Script.** `rescue/reinstate-after-a-restore-revives-nobody.py`

## What held

- Eleven random histories were checked against a model, with 136 restores, 97 changes of a daemon's release in either direction, 32 joins, 14 removals and 18 power cuts. Two began on 0.2, and four on 0.3.
  All 1,258 images and 294 diffs were right, and 883 writes through ended attachments were refused. A client on the side had no error in 115,876 rounds.
- Three clusters were killed 149 times under 16 writes in flight, often with a node down or catching up. That led to 147 restores, some without one node, and two steps from an earlier release. Many were cut short again as they started.
  Of 786,825 writes, none that had been acknowledged was lost.
- Four Linux guests under libvirt wrote over vhost and NBD while hooks, gateways, nodes and monitors went between 0.3 and 0.4 in any mix. All 381 checks passed, across 63 migrations, 61 saves, 93 reloads and 36 restarts. A second domain was refused 31 times.
- Under systemd the package went from 0.3 to 0.4, back, and forward again, and in another run from 0.2. A new signing key, two restores, a disk's replacement, a reinstalled machine, a monitor's replacement and a purge all worked there.
- Restores worked across each step of a new signing key, and after gateways, disks and monitors that were later than the backup.
- Every address was changed at once, and those of two nodes and of two monitors were swapped.
- Of 68 variants of an inventory and a configuration, each gave the same answer or was refused with its cause, apart from three that the harness spoilt.

## Leads

- If the 0.4 package is removed before that of 0.3 is installed, no node starts: its credential stays in the group `ballast-node`. `prerm` gives it back only in a direct step. That was one run.
- Under the package, `node inventory` gives the serial number of the file in `/etc`, and not that of the node's renewed credential. The runbook says that a restore knows a node's present one. That was one run.
- After the 0.3 package is installed over 0.4, running nodes cannot renew until they restart.
- After a restore, a token admitted a second gateway under the name of one that was down and later than the backup. Both then served.
- A restore accepted a `[monitors]` that still named a removed and revoked monitor. The other two then had no quorum, and the error mentioned `monitor found`.
- On eight disks of 256 MiB, `df` called 479 MiB free, and 427 MiB could be written.
- `status` has no count for a group that has three copies but is neither at home nor moving. Its line then reads "128: 32 clean".
- NVMe holders were not run across releases, and no block device was tried under the package.
