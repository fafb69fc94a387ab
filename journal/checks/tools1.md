# The operator's tools

This was an independent check of 62589170, on the unchanged programs. The scripts of finds that are still open are in `crates/ballast/tests/known_issues`. Paths of code are under `crates/`.

## tools1-1: monitors that a restore has removed answer commands, once they have been revoked

- **Class:** wrong answer. **It takes** a restore onto fewer monitors (step 3 of "Lost quorum"), `credential revoke` of those left out, and the return of a majority of the old ones.
- **Promises:** P19, P44, P67, P68, and the runbook: "One that starts again on its old state is ignored".
- **What showed:** `volume list` lacked a confirmed volume. `snapshot rollback` said "db reads as db@good again", and the volume had not changed. `snapshot create` said "Took", and no such snapshot could be opened. `status` called every node of the healthy cluster down. That was so in 6 runs of 6.
  In two runs by hand, a gateway that started then dropped its client at its first read. Once a node had restarted, commands advised another restore, or revoking that node.
- **Cause:** An old monitor learns that it is superseded only from a restored one's answer (`monitor/src/consensus/origin.rs`, `shun`), and keeps that only in memory. A revoked one's link is refused, so it gets no answer, and the old majority elects a leader.
  The running nodes do not talk to it, so it has no evidence of its age, and answers. `monitor restore` leaves `client.toml` as it is, and a command takes the first answer of any monitor in it (`daemon/src/api/client.rs`, `race`).
  By reading, the same happens with no revocation if the restored monitors have other addresses. It did not if they were merely down as the old ones started (2 runs).
- **A fix to try:** Tell a revoked or retired monitor the present origin before its link is closed, as a removed node is told, and have it keep that on its disk. Have a leader that has heard from no node since it started dial the nodes of its map for evidence.
  Have commands remember the last restore that they have seen, and refuse an answer from before it.
- **Script:** `revoked-monitors-answer-after-a-restore.py`

## tools1-2: a list of changes mixes two snapshots of one name

- **Class:** wrong answer. **It takes** plain use: the older snapshot is deleted and taken again while a diff of several pages is fetched, as when two backup jobs overlap and rotate `@last`. A page is 256 GiB, or a second of reading.
- **Promises:** `snapshots.md` (`ballast:changed:OLD` "has flag 1 wherever the two may differ") and P71.
- **What showed:** The NBD context opened with no error, and left out 288 of the 400 changes from the first `last`, and 112 of the 400 from the second. So it was right for neither (3 runs of 3, the first with no pause). `export --from --by-name` wrote such a stream in 2 runs of 2 when it was paused between the two commands. In one run with no pause it failed safely.
- **Cause:** Each page is asked for by name (`gateway/src/catalogue.rs`, `Topic::Diff`; `ballast/src/cli/snapshot.rs`, `SnapshotName::diff`), and nothing holds the older snapshot. `snapshot diff` holds neither, and `export --from --by-name` only the newer.
- **A fix to try:** Resolve both names to numbers once, ask for each page as `NAME#ID`, and fail if either has gone. A plain `export --from` and the import's check are safe, by reading.
- **Script:** `an-increment-mixes-two-bases.py`, and with the argument `export`.

## tools1-3: replacing a monitor revokes the gateway of the same name

- **Class:** hang. **It takes** plain use: a monitor that is named after its machine, as `join` names that machine's gateway.
- **Promise:** P78, with the steps of "Replace a monitor" in `deploy.md`.
- **What showed:** `monitor remove NAME` and `credential revoke NAME` both succeeded. The second said only "Revoked 2 credentials", and the running VM's next write had no answer in 20 s (2 runs of 2).
- **Cause:** Names are unique only within a role (`monitor/src/state/members.rs`, `number_of`), and `revoke_holder` and `is_shut_out` go by the name alone. By reading, revoking a dead gateway likewise revokes a monitor, node or admin of that name.
- **A fix to try:** Refuse a name that another role has. For clusters that have such a pair, have `revoke` refuse an ambiguous name until a role is given.
- **Script:** `replacing-a-monitor-revokes-its-hosts-gateway.py`

## tools1-4: a client that connects after a resize gets the old size

- **Class:** wrong answer, of the size only. **It takes** plain use: another client holds the volume on that gateway.
- **Promise:** the command's "now holds", and its help, "even while it is open". N32 promises this outright only under Cinder.
- **What showed:** 77, 82 and 84 of 100 NBD clients that connected straight after `volume resize` had returned were told the old size, which NBD keeps for the whole connection. A gateway that was cut off from the monitors refused new clients instead.
- **Cause:** The order is answered before its holders have heeded it (`monitor/src/leader/operator.rs`, `pursue`; `delay_of_doors` covers only attachments), and a new client gets the grant that the gateway has. Only Cinder's driver waits for `unaware` to empty.
- **A fix to try:** Have a new client wait until the gateway's grant has the revision that the monitors give as it opens. Or have the command wait as Cinder's driver does.
- **Script:** `a-resized-volume-opens-at-its-old-size.py`

## tools1-5: after a restore, `node remove` says that it has revoked what it has not

- **Class:** false report, about security. **It takes** a restore, and a node that joined after the backup.
- **Promise:** N55. The runbook says that such a credential can be revoked only by its serial number, but the command claims otherwise. It is akin to guards-15.
- **What showed:** It said "Removed for good, with credentials revoked", and `credential list` did not have the node's certificate as revoked (2 runs of 2). The credential itself was not tried.
- **Cause:** `revoke_removed_node` (`monitor/src/state/members.rs`) revokes only what is on record, and a restore records no certificate for the nodes that it takes in.
- **A fix to try:** Record the serial number that a member shows as it boots, if it is unknown. That also mends revocation by name.
- **Script:** `removal-after-a-restore-revokes-nothing.py`

## tools1-6: after a restore, a running node is said never to have started

- **Class:** false report. **It takes** a restore, and a disk that was replaced after the backup under the same node's name.
- **Promise:** `hosts.md`: `status` lists "any node that has joined but has never started".
- **What showed:** The restore said "there is no inventory of NAME" though one was given. After `--forget-missing`, `status` said that the serving node had never started, and advised `node remove NAME` (3 runs of 3). That order goes to the live node, and was refused.
- **Cause:** `State::restored` drops a missing node from `nodes` and not from `members.enrolled`, and `unstarted_nodes` goes by that.
- **A fix to try:** Call `forget_member` for a missing node whose name an inventory has, and enrol each inventory's node. Give the number in the refusal.
- **Script:** `a-restore-calls-a-running-node-never-started.py`

## tools1-7: sound images from Ceph are refused

- **Class:** broken promise. Nothing is lost. **It takes** plain use: a snapshot with a colon in its name, or an image that has shrunk since a snapshot.
- **Promise:** P71, and `snapshots.md`: `rbd export --export-format 2` "with all its snapshots".
- **What showed:** Both imports failed, and were undone (3 runs of 3). The streams were generated, and came from no real Ceph.
- **Cause:** `apply_all` (`ballast/src/backup/import.rs`) uses a section's name as it is, and only after its data. `VOLUME@NAME` renames only the last. `ImportStep::Resize` cannot shrink.
- **A fix to try:** Map such names, in `from` too, and say so. Let an import shrink its volume once it has zeroed the end.
- **Script:** `sound-images-from-ceph-are-refused.py`

## tools1-8: a disk's sixteenth enlargement is ignored in silence

- **Class:** broken promise, and a small one. **It takes** plain use.
- **Promise:** `deploy.md`: a node "takes in the new room as it starts". Only `internals/store.md` gives the limit.
- **What showed:** The sixteenth gave no room, and neither the log nor `status` said so (2 runs of 2).
- **Cause:** `Shape::grown` (`store/src/layout.rs`) returns nothing once the regions are used up.
- **A fix to try:** Say in the log that the disk cannot grow again, and that it must be drained and joined anew.
- **Script:** `a-disk-stops-growing-in-silence.py`

## What held

- 23 random runs against a byte model checked 4,821,551 blocks, and all were right. No volume or snapshot was missing or revived, and no half-imported volume opened.
  - They had 291 restores by 0.3 and 111 by 0.2, from any of several backups. 138 more were refused.
  - They took the step from 0.2 12 times, 6 of them in the middle of a restore.
  - Between those were 2,337 snapshots, 1,275 rollbacks, 677 resizes to ragged sizes, 309 renames, 539 clones, 615 orders to flatten, 444 whole and 287 incremental copies, and 375 killed imports.
  - They also had 144 joins with splits, 73 removals, and 144 enlargements onto stale bytes with a kill at the next start. Ten runs made their backups while other orders ran, among dead, draining and maintained nodes.
- Nodes that were cut off from the monitors still had a rollback, a resize and a snapshot's deletion for a restore, once a guest had written (12 runs).
- A clone between two backups is enough for the newer to be refused as overtaken. Restores on several monitors at once gave no quorum, and no answer.
- A restore without a whole node or rack served rightly, and became clean when a node was added.
- These were refused: an inventory of a running node, a disk that had shrunk, and attachments during an import. Exports to a closed pipe and a full device failed.
- Each release's command was tried on the other's cluster, 21 commands each way, with no false success seen. Disks still ran under 0.2 after an inventory by 0.3.
- 67 variants of an inventory and of a node's file were each accepted or refused with the place, and none crashed.

## Leads

These were seen once, or only read.

- `snapshot rollback --force` that is refused has ended the VM's attachment, as in leads-24. Mend both.
- Against monitors of 0.2, the new `maintenance begin` and `node drain --wait` fail on reading the status. By reading, they have given their order by then.
- A restore that brings back a drain and forgets another node leaves "Healthy" beside "0 clean", with homes on the forgotten node and no advice.
- A whole export of a clone reads its whole size, holes included. One of 1 TiB with 4 MiB of data had not ended in 25 s.
- By reading, a killed export leaves a hidden `.tmp…` file beside its target, and exports and imports wait for ever for a gateway's machine that has died.
- Salvage was only read here. No power cut that drops cached writes was tried.
