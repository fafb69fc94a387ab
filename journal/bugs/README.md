# Bugs

One page for each bug, or for several with one cause: how it showed, what caused it, how it was mended, which test shows it, and what that cost.
Those that are still open are in the [known issues](../../README.md#known-issues).

- [sides-1, sides-2](sides-1-two-losses-known-only-by-name.md): two losses that are known only by name
- [k-77, k-78](k-77-a-gateway-far-behind-needs-a-monitor.md), which are open: two waits that are the price of a guard
- [k-80, k-84, k-107](k-80-a-large-fleet-blames-healthy-nodes.md), which are open: latency in a large fleet, under floods and on an overloaded machine
- [k-98](k-98-what-the-seeds-never-play.md): what the seeds never played
- [k-99](k-99-older-scripts-gave-no-verdict.md), which is partly open: some scripts of older bugs gave no verdict
- [X47, X48, X61](X47-late-writes-that-look-rightful.md), which are open: late writes that look rightful
- [mends20-3](mends20-3-a-rightful-sharer-is-taken-for-a-forgotten-one.md), which is open: a rightful sharer is taken for a forgotten one
- [mends20-4](mends20-4-a-second-restore-freed-a-forgotten-sharer.md): a second restore freed a forgotten sharer
- [mends20-5](mends20-5-a-leftover-reservation-stalled-a-sharer.md): a leftover reservation stalled a migrated sharer
- [ci-8](ci-8-an-export-made-litter-after-clearing-up.md): an export made litter after it had cleared up
- [ci-9](ci-9-a-common-slowdown-counted-as-proof.md): a slowdown of every disk counted as proof against a few
- [C34](C34-restarts-put-scrubs-off.md): restarts put the weekly scrub off for ever
- [fronts3-2](fronts3-2-cutting-off-both-ends-of-a-migration-let.md): cutting off both ends of a migration let its target write
- [fronts3-3](fronts3-3-a-restore-hid-hosts-from-cinders-driver.md): a restore hid hosts from Cinder's driver
- [fronts3-5](fronts3-5-a-migrations-target-wrote-a-multiattach-volume-at.md): a migration's target wrote a multiattach volume at once
- [fronts3-5b](fronts3-5b-a-sharers-target-wrote-at-once-under-cinder.md), of which fronts3-5c is open: a sharer's target wrote at once under Cinder
- [fronts3-6](fronts3-6-an-updated-record-left-its-old-host-writing.md): an updated record left its old host writing
- [fronts3-10](fronts3-10-a-stopping-gateway-leaves-before-its-domain-has.md): a stopping gateway left before its domain had departed
- [mends15-2, mends15-3](mends15-2-the-driver-went-by-an-evacuations-status.md): the driver went by an evacuation's status
- [k-91, k-92, k-93, k-94, k-95, k-96, k-100](k-91-tests-and-promises-of-03-that-had-been.md): tests and promises of 0.3 that had been loosened
- [k-52, k-102, k-103, k-109, k-110, k-111, k-112](k-52-leads-of-03-that-needed-no-fix-of.md): leads of 0.3 that needed no fix of their own
- [k-87](k-87-volumes-from-02-can-share-a-serial-number.md), which is open: volumes from 0.2 can share a serial number
- [mends17-1, mends17-2](mends17-1-two-fixes-of-cinders-driver-harmed-a-neighbour.md): two fixes of Cinder's driver harmed a neighbour
- [mends16-2](mends16-2-a-kept-parent-leaves-a-rebuild-no-room.md), which is open: a kept parent leaves a rebuild no room. A fix lost a block (mends19-1), and was undone
- [mends16-3](mends16-3-a-restore-frees-a-kept-parent.md): a restore freed a kept parent
- [core4-1](core4-1-a-snapshots-lost-block-ended-a-wait.md): a snapshot's lost block ended the wait for a good copy of its overwrite
- [core4-2](core4-2-moved-nodes-kept-the-lead-moving.md): nodes that had moved kept the lead moving, and never served
- [core4-4](core4-4-elections-put-a-rebuild-off.md), which is open: changes of leader put a rebuild off for ever
- [a restore's seed](ci-restore-a-simulated-map-outlived-a-restore.md): a simulated map outlived a restore of the monitors
- [tools3-4](tools3-4-a-removed-nodes-inventory.md): a restore did not say that an inventory was of a removed node
- [mends16-3](mends16-3-a-restore-frees-a-kept-parent.md), which is open: a restore frees a kept parent
- [mends17-3](mends17-3-a-replaced-vms-image-is-restored-onto-a.md): a replaced VM's image was restored onto a token
- [fronts4-1](fronts4-1-an-old-image-on-a-shared-token.md): an old image was restored onto a shared token, or beneath an overlay
- [fronts4-3](fronts4-3-the-hook-read-from-libvirts-pipes.md): the hook read from libvirt's pipes, and could spoil another domain's saved image
- [mends18-1](mends18-1-a-held-sharers-image-was-restored.md): a held sharer's image was restored
- [fronts4-2](fronts4-2-a-busy-gateway-spoilt-a-saved-image.md): a busy or reloaded gateway spoilt a saved image
- [field-6b](field-6b-older-calls-could-not-add-a-host.md): Cinder's older calls could not bring a multiattach volume to a second host
- [mends20-1, mends20-2](mends20-1-a-sharers-target-waited-for-ever.md): a sharer's target waited for ever under Cinder
- [mends17-4](mends17-4-a-moved-attachment-outdates-a-sound-image.md): a moved attachment outdated a sound image
- [mends17-5](mends17-5-an-earlier-sharer-cannot-be-confirmed.md), which is open: an earlier sharer cannot be confirmed
- [mends17-5](mends17-5-an-earlier-sharer-cannot-be-confirmed.md): an earlier sharer could not be confirmed
- [seeds4-2](seeds4-2-a-source-that-has-written-frees-its-stranded.md): the simulated operator left a volume shared, so a stranded target wrote
- [field-1, leads-9](field-1-a-multiattach-volume-kept-a-forgotten-host.md): a multiattach volume kept a forgotten host
- [clients1-4](clients1-4-cinder-kept-a-forgotten-target.md): Cinder kept a forgotten target
- [clients1-8](clients1-8-a-new-instance-was-taken-for-a-migration.md): a new instance was taken for a migration
- [field-2](field-2-a-retype-turned-encrypted-zeroes-into-noise.md): a retype turned encrypted zeroes into noise
- [field-3](field-3-a-leftover-record-defeated-an-evacuation.md): a leftover record defeated an evacuation
- [field-5](field-5-a-forced-detach-did-nothing-and-succeeded.md): a forced detach did nothing and succeeded
- [field-6](field-6-a-detach-cut-off-the-neighbour.md): a detach cut off the neighbour
- [field-7](field-7-migrating-back-reused-a-doomed-attachment.md): migrating back reused a doomed attachment
- [field-8](field-8-a-failed-extension-spoilt-clones-and-reverts.md): a failed extension spoilt clones and reverts
- [leads-16, field-9](leads-16-some-tar-archives-were-imported-as-disks.md): some tar archives were imported as disks
- [steps-8, k-49](steps-8-init-destroyed-a-signing-key.md): init destroyed a signing key
- [guards-8](guards-8-renew-replaced-another-clusters-credential.md): renew replaced another cluster's credential
- [tools1-2](tools1-2-a-list-of-changes-mixed-two-bases.md): a list of changes mixed two bases
- [mends3-8](mends3-8-a-join-destroyed-another-programs-key.md): a join destroyed another program's key
- [mends3-3, mends3-4](mends3-3-the-wrong-record-was-taken-to-leave.md): the wrong record was taken to leave
- [mends6-2](mends6-2-a-replaced-sharers-image-is-restored.md): a replaced sharer's image was restored
- [mends6-3](mends6-3-one-read-during-a-domains-start-lets.md): one read during a domain's start let strangers write
- [mends6-4](mends6-4-a-confirmation-outlasts-a-write-or-a.md): a confirmation outlasted a write or a start
- [mends6-5](mends6-5-a-domain-that-started-under-03-keeps.md): a domain that started under 0.3 kept no stranger out
- [mends3-5](mends3-5-a-neighbours-leftover-record-defeats-an-evacuation.md): a neighbour's leftover record defeated an evacuation
- [mends11-2](mends11-2-a-client-from-before-the-upgrade.md): a TCP client from before `upgrade finish` stays anonymous
- [attach-10](attach-10-after-a-takeover-an-open-volume-needs.md), which is open: after a takeover, an open volume needs the monitors for its first write
- [mends5-5](mends5-5-a-flattening-ends-while-a-salvage-is.md): a flattening ends while a salvage is due, and the clone reads zeroes
- [tools1-7](tools1-7-sound-images-from-ceph-are-refused.md): sound images from Ceph are refused
- [mons-5](mons-5-a-monitor-whose-disk-is-known-to.md): a monitor whose disk is known to hang counts as a voter
- [rescue-16](rescue-16-maintenance-begin-calls-two-monitors-hosts-safe.md): `maintenance begin` calls two monitors' hosts safe to stop together
- [rescue-19](rescue-19-drain-wait-says-drained-and-safe-to.md): `drain --wait` says "Drained, and safe to remove" after an `undrain`
- [rescue-18](rescue-18-a-refused-node-remove-a-b-has.md): a refused `node remove A B` has removed and revoked A, and does not say so
- [steps-9](steps-9-up-forgets-a-node-that-was-added.md): `up` forgets a node that was added while it waited
- [field-10](field-10-nbd-does-not-list-the-context-of.md): NBD did not list the context of changes
- [leads-28, daily-8](leads-28-volume-export-that-gets-sigint-leaves-its.md): `volume export` that gets SIGINT leaves its snapshot, and says nothing
- [mons-4](mons-4-two-confirmed-orders-undo-each-other.md): two confirmed orders undo each other
- [mons-8](mons-8-a-refused-create-count-or-clone-count.md): a refused `create --count` or `clone --count` has made 1,000 volumes
- [daily-4](daily-4-df-says-that-a-loss-fits-which.md): `df` says that a loss fits which does not
- [daily-5](daily-5-health-says-failing-when-data-begins-to.md): `health` says "Failing" when data begins to move
- [daily-6](daily-6-maintenance-of-a-monitors-host-fires-an.md): maintenance of a monitor's host fires an alert
- [daily-7](daily-7-events-forgets-a-retired-host.md): `events` forgets a retired host
- [leads-22](leads-22-programs-on-an-nvme-host-get-sigpipe.md), which is open: Programs on an NVMe host get SIGPIPE or EIO if the gateway and its holder are killed together
- [tools1-3](tools1-3-replacing-a-monitor-revokes-the-gateway-of.md): replacing a monitor revokes the gateway of the same name
- [guards-4](guards-4-the-old-key-outlives-its-replacement.md): the old key outlives its replacement
- [guards-2](guards-2-an-old-admin-gets-the-new-key.md): an old admin gets the new key to sign
- [guards-3](guards-3-an-old-admins-token-outlives-the-replacement.md): an old admin's token outlives the replacement
- [guards-5](guards-5-a-revoked-admins-token-admits-a-gateway.md): a revoked admin's token admits a gateway
- [guards-6](guards-6-reinstate-revives-the-wrong-certificate.md): `reinstate` revives the wrong certificate
- [guards-7](guards-7-slow-connections-keep-daemons-out-of-the.md): slow connections keep daemons out of the monitors
- [guards-10](guards-10-a-backup-ends-up-as-another-users.md): a backup ends up as another user's
- [guards-1, mons-1](guards-1-replacing-the-signing-key-revokes-the-clusters.md): replacing the signing key revokes the cluster's own daemons
- [guards-9](guards-9-another-clusters-key-crashes-the-monitors.md): another cluster's key crashes the monitors
- [mons-2](mons-2-a-removal-and-a-revocation-that-come.md): a removal and a revocation that come together end the quorum for good
- [guards-13](guards-13-a-slow-clock-stops-recover-admin.md): a slow clock stops `recover-admin`
- [guards-14](guards-14-a-revoked-new-node-is-told-that.md): a revoked new node is told that it was removed
- [k-71](k-71-a-revoked-admin-could-declare-a-monitor-lost.md): a revoked admin could have a monitor declared lost
- [k-105](k-105-nodes-could-keep-gateways-from-the-map.md): three nodes could keep every gateway from its map
- [mends7-2](mends7-2-a-stale-first-monitor-undid-finish.md): a stale first monitor undid `finish`
- [k-66](k-66-a-node-can-make-passes.md), which is partly open: a node can make any gateway's passes
- [k-108](k-108-the-units-had-never-run.md), which is partly open: the units had never run under systemd
- [k-67](k-67-a-local-user-opens-any-volume.md), which is partly open: any local user opened every volume through a port on loopback
- [k-68](k-68-an-nvme-host-is-who-it-says.md), which is partly open: any local user could pose as an NVMe host
- [k-69](k-69-two-keys-cannot-be-replaced.md), which is open: the keys for passes and for the map cannot be replaced
- [k-70](k-70-a-revocation-left-descendants.md), which is partly open: a revocation left what had come of the credential
- [k-72](k-72-many-addresses-kept-commands-out.md), which is partly open: strangers with many addresses kept commands out
- [mends10-2](mends10-2-a-restore-locked-out-a-renewed-person.md): a restore locked out a person who had renewed
- [mends10-3](mends10-3-a-second-restore-undid-a-revocation.md): a second restore undid a person's revocation
- [mons-3](mons-3-one-credential-issue-is-carried-out-three.md): one `credential issue` is carried out three times, and `reinstate` then revives the wrong certificate
- [busy-1](busy-1-a-group-on-one-copy-keeps-changing.md): a group on one copy keeps changing its substitute, and those that were given up go on copying
- [busy-2](busy-2-skewed-load-or-one-hot-chunk-gets.md): skewed load, or one hot chunk, got healthy nodes sidelined
- [busy-3](busy-3-with-one-node-dead-short-lags-set.md): with one node dead, short lags set off needless rescues
- [busy-4](busy-4-the-third-copy-delays-the-second.md): the third copy delays the second
- [busy-5](busy-5-the-repair-of-a-last-copy-swamps.md): the repair of a last copy swamps other tenants
- [busy-6](busy-6-a-rebuild-keeps-the-limit-of-the.md), which is open: a rebuild keeps the limit of the busy spell in which it began
- [busy-7](busy-7-a-slow-member-is-kept-for-minutes.md), which is open: a slow member is kept for minutes, and `status` denies it
- [busy-8](busy-8-a-slow-disk-hides-behind-floods.md): a slow disk hid behind floods
- [busy-9, k-79](busy-9-on-a-busy-cluster-repair-sinks-to.md): on a busy cluster repair sinks to under 0.5 MiB/s
- [busy-10](busy-10-own-7-on-real-processes.md), which is open: own-7 on real processes
- [busy-11](busy-11-a-rebuild-put-checkpoints-off.md): a rebuild put checkpoints off, ran away, and filled the journals
- [daily-1](daily-1-one-dead-host-or-rack-of-three.md): one dead host or rack of three gives ENOSPC on disks that are mostly empty
- [mends8-1](mends8-1-rebuilt-data-counted-twice.md): data that had been rebuilt counted twice, and held up the next rebuild
- [daily-2](daily-2-a-dead-hosts-rebuild-fills-the-cluster.md): a dead host's rebuild fills the cluster, though `health` said that it would be held back
- [mends4-2](mends4-2-a-retried-migration-under-cinder-never-wrote.md): a retried migration under Cinder never wrote
- [k-24](k-24-stalled-volumes-keep-large-requests-out.md): stalled volumes kept large requests out
- [ci-6](ci-6-a-scenario-took-every-epoch-for-a-lag.md): a scenario took every epoch for a lag
- [upgrade-lanes](upgrade-lanes-an-upgraded-gateway-was-called-old.md): An upgraded gateway was called old
- [reports-1](reports-1-a-report-could-overwrite-a-key.md): A report could overwrite a key
- [tools2-2](tools2-2-a-restore-let-a-replaced-vm-in.md): A restore let a replaced VM in
- [tools2-3](tools2-3-a-restore-gave-a-reader-another-snapshot.md): A restore gave a reader another snapshot
- [tools2-5](tools2-5-an-outdated-backup-was-never-overtaken.md): An outdated backup was never overtaken
- [tools2-7](tools2-7-a-restore-ended-running-domains-attachments.md): A restore ended running domains' attachments
- [tools2-8](tools2-8-a-restore-lifted-the-bars-of-the-step-from-0-2.md): A restore lifted the bars of the step from 0.2
- [tools2-9](tools2-9-a-disk-held-records-of-format-9-while-it-said-8.md): A disk held records of format 9 while it said 8
- [k-90](k-90-a-failing-scenario-was-taken-off-two-promises.md): A failing scenario was taken off two promises
- [mends7-1](mends7-1-a-restore-let-a-replaced-sharer-in.md): A restore let a replaced sharer in
- [mends7-4](mends7-4-a-restore-let-a-replaced-nvme-host-in.md): A restore let a replaced NVMe host in
- [mends7-5](mends7-5-a-restore-barred-all-sharers-from-0-2.md): A restore barred all sharers from 0.2
- [mends7-3](mends7-3-an-export-mishandled-signals.md): An export mishandled signals
- [mends10-1](mends10-1-a-second-restore-let-a-replaced-sharer-in.md): A second restore let a replaced sharer in
- [ci-7](ci-7-two-set-ups-relied-on-what-had-been-mended.md): Two set-ups relied on what had been mended
- [mends13-1](mends13-1-a-reading-guest-hid-a-copy.md): A reading guest hid a copy
- [mends13-2](mends13-2-a-lost-reader-stops-a-migrated-sharer.md): A lost reader stops a migrated sharer
- [mends13-3](mends13-3-a-machine-that-had-returned-is-refused.md), which is open: A machine that had returned is refused
- [mends13-4](mends13-4-a-refused-forced-deletion-ends-an-attachment.md): A refused forced deletion ends an attachment
- [mends14-1](mends14-1-an-unstarted-node-strands-a-current-copy.md), which is open: An unstarted node strands a current copy
- [ci-1](ci-1-records-shared-their-markers.md): two tests of recorded disks convicted each other's
- [store-1, copies-1a, copies-1b, copies-1c](store-1-equal-crcs.md): equal CRCs were taken for equal bytes
- [operator-1, layers-2, operator-17](operator-1-data-went-through-the-wrong-gateway.md): `import`, `export` and `bench` used volumes that they had not been pointed at
- [layers-6](layers-6-a-stream-that-shrank-its-volume.md): an export wrote a stream that no import could take
- [reader-1, reader-2](reader-1-imports-met-each-other.md): two imports mixed their streams, and one that had hung undid its successor
- [streams-1, streams-4](streams-1-another-base-of-the-same-name.md): an increment was applied to any snapshot of the right name
- [streams-6](streams-6-containers-were-taken-for-disks.md): `import --raw` took compressed files, archives and hypervisors' images for disks
- [streams-2, streams-3](streams-2-an-import-had-company.md): a guest wrote into an import, and an import that had waited deleted its successor
- [marks-2](marks-2-a-restore-forgot-an-imports-base.md): after a restore of the monitors, a volume with an unfinished increment had no snapshot to go back to
- [streams-5, recent-1](streams-5-a-killed-import.md): a guest could open the volume of an import that was killed, or had yet to reach its gateway
- [reader-3](reader-3-cinder-cut-off-a-host-that-was-arriving.md): one instance's detachment cut its host off from the next
- [operator-18, operator-16](operator-18-up-took-over-a-directory.md): `up` spoilt the directory of a deployed cluster, and of an older one
- [tools-1](tools-1-a-backup-replaced-any-file.md): `monitor backup` replaced any file that was not a backup
- [tools-2](tools-2-another-clusters-backup.md): another cluster's backup was restored
- [tools-3](tools-3-inventories-that-were-out-of-date.md): a restore believed inventories that were older than their disks
- [tools-4](tools-4-a-restart-reordered-the-salvage.md): after a restart, `status` advised salvaging the wrong disk
- [tools-5](tools-5-the-best-disk-could-not-be-salvaged.md): a member that was dropped for its old disk could not be salvaged
- [tools-6](tools-6-one-group-prevented-a-restore.md): one lost group prevented any restore
- [tools-8](tools-8-a-restore-passed-over-the-best-disk.md): a restore passed over the only disk that had the last writes
- [tools-7](tools-7-a-restore-that-was-given-up.md): a restore that had been given up could later replace the true state
- [restores-1, restores-2](restores-1-a-salvage-after-a-restore.md): after a restore, a salvage took the wrong copies
- [rescue-1](rescue-1-a-restore-from-a-fork.md): a restore from `backup --outdated` missed changes, and gave a volume another's bytes
- [rescue-2](rescue-2-a-gateway-kept-a-forgotten-history.md): a gateway went on with a history that had been given up
- [rescue-3](rescue-3-a-restore-panicked-without-a-dead-node.md): `restore --forget-missing` panicked if the missing node was on leave
- [rescue-9](rescue-9-a-fork-replaced-the-true-backup.md): `monitor backup` replaced a true backup with one of a fork
- [leads-17, monitor2-4](leads-17-one-blank-node-made-fresh-monitors-sure.md): monitors that had been installed afresh said that there were no volumes
- [snaps-4](snaps-4-a-refused-rollback-was-carried-out.md): a rollback that had been refused was carried out
- [snaps-5](snaps-5-a-failed-snapshot-was-taken-later.md): a snapshot blamed a sound quorum, and was taken after it had failed
- [mons-9](mons-9-a-failed-deletion-was-carried-out.md): `volume delete` failed with "no quorum", and the volume was deleted 2 s later
- [leads-14, k-64](leads-14-a-restore-undid-a-confirmed-rollback.md): a restore undid a rollback that had been confirmed while no node was up
- [rescue-4](rescue-4-a-restore-let-a-replaced-vm-in.md): after a restore, a replaced VM was let back in
- [leads-12](leads-12-a-lost-volumes-vm-wrote-to-its-namesake.md): the VM of a volume that a restore had lost wrote to a new one of that name
- [rescue-7](rescue-7-a-restore-undid-unshare.md): a restore undid `unshare`, `share` and `trust-disks off`
- [guards-15](guards-15-a-restore-undid-revocations.md): a restore made revoked credentials good again
- [rescue-15](rescue-15-a-restore-revived-a-refused-target.md): a restore revived a migration's target that had been refused
- [rescue-17](rescue-17-a-renamed-volumes-attachment-was-stranded.md): a renamed volume's attachment never worked after a restore
- [attach-16](attach-16-a-restore-shut-an-nvme-host-out.md): after a restore, an NVMe host was refused its own attachment
- [rescue-6, k-1](rescue-6-work-went-on-across-a-salvage.md): a flattening or an import that spanned a salvage succeeded with holes
- [rescue-11, k-48](rescue-11-a-salvage-passed-over-an-absent-node.md): a salvage passed over the best node while that was down
- [rescue-14](rescue-14-returned-holders-could-not-be-salvaged.md): real holders that returned after `--give-up-lost-groups` could not be salvaged
- [core1-4](core1-4-status-listed-an-older-disk-first.md): `status` advised salvaging an older disk than another that it listed
- [rescue-10](rescue-10-one-old-disk-was-enough-with-trust-disks.md): with `trust-disks`, one old disk made the monitors forget a confirmed order
- [tools1-1](tools1-1-removed-monitors-answered-commands.md): monitors that a restore had removed confirmed orders
- [tools1-5, tools1-6](tools1-5-a-restore-did-not-know-later-nodes.md): after a restore, `node remove` revoked nothing, and a running node had "never started"
- [mends1-4](mends1-4-a-reload-blamed-the-quorum.md): a reload was refused for want of a quorum that was there
- [mends5-1 to mends5-4](mends5-1-flaws-in-the-ranking.md): four flaws in the new ranking of old copies
- [mends5-3](mends5-3-an-older-image-was-listed-first.md): after a restore an older image was listed first, and a salvage took groups of which another node had more
- [k-64, tools2-4, tools2-10](k-64-an-order-was-confirmed-before-a-node-could-prove-it.md): an order was confirmed before any node could prove it
- [tools2-1](tools2-1-a-restore-served-a-dropped-copy.md): a restore served a copy that its own backup knew to be stale
- [core2-2](core2-2-a-new-leader-got-no-proofs.md): a gateway that restarted under a new leader left no proof with the monitors
- [vouching-1](vouching-1-blank-or-old-nodes-vouched.md): blank or old nodes vouched for monitors that had gone back
- [vouching-2](vouching-2-a-step-hid-a-forgotten-history.md): one step of the map hid a gateway's forgotten history
- [mends8-2](mends8-2-a-salvage-passed-over-later-zeroes.md): a salvage took groups in which another node had later zeroes
- [k-81](k-81-a-restore-ends-a-forgotten-attachment.md), which is open: a restore ends an attachment that the backup and the nodes have both missed
- [mends10-4](mends10-4-later-nodes-had-dropped-a-copy.md): a restore served a copy that later nodes had dropped
- [mends5-1b](mends5-1b-an-empty-interval-outranked-a-write.md): a salvage of the current disk lost its last write
- [restores-3](restores-3-a-node-served-under-a-wrong-restore.md): a node that had served under an outdated restore stopped the true state
- [restores-4](restores-4-a-half-built-copy-was-salvaged.md): `status` advised salvaging a copy that had hardly been rebuilt
- [marks-3](marks-3-a-restore-revived-void-proofs.md): a restore made void proofs good again, and healthy groups stopped
- [salvage-1 to salvage-6](salvage-1-the-list-was-still-wrong.md): in six more cases `status` listed a worse disk first
- [a volume copied onto itself](migration-copied-a-volume-onto-itself.md): `--copy-storage-all` put old blocks back
- [an earlier target](an-earlier-target-took-its-volume-back.md): a guest that had migrated twice could lose its volume to its old self
- [saved-1](saved-1-stale-memory-was-restored.md): a failed boot, or a save on another hypervisor, let an old image be restored
- [overlooked disks](the-hook-overlooked-disks.md): libvirt's hook passed over disks that it did not recognise
- [serial numbers](serial-numbers.md): two disks of one guest had the same serial number
- [awaited-1 to awaited-6](awaited-1-flaws-in-awaiting-guests.md): flaws in awaiting and in shutting out guests
- [recent-3](recent-3-a-layer-that-was-only-in-a-tail.md): an inventory missed a layer that was only in a log's tail
- [store-4](store-4-the-sweeps-mark.md): the sweep's mark outgrew its limit, and how long every other counter lasts
- [store-7](store-7-a-fold-after-damage.md): after damage to the image, a fold destroyed verified blocks
- [store-8](store-8-one-bad-sector-in-each-root.md): one unreadable sector in each root block cost the disk
- [store-R3](store-R3-the-page-cache.md): a restart after a failed write trusted the page cache
- [promises-11c](promises-11c-a-lingering-lock.md): a daemon that restarted at once had no marker
- [guests-4, guests-5a, guests-5b](guests-4-faults-in-guest-memory.md): a guest's memory gave wrong answers, or killed the gateway
- [vms-1](vms-1-owed-requests-did-not-migrate.md): a migration away from a dead gateway lost some requests and repeated others
- [vms-2](vms-2-dirty-pages-were-lost.md): a gateway that restarted during a migration left the guest with stale pages
- [trust-1](trust-1-a-node-could-forge-the-map.md): any node's credential could forge the map
- [trust-3, trust-5](trust-3-any-node-could-read-any-group.md): messages were not checked against their senders
- [trust-6, own-5](trust-6-a-pass-altered-snapshots.md): a pass could alter snapshots, and so other tenants' clones
- [own-5](own-5-old-passes-stayed-good.md): a pass stayed good when its gateway could no longer have opened the volume
- [own-3, own-5](own-5-liars-stopped-the-monitors.md): one honest node could not stop old monitors, and two liars could stop good ones
- [own-3, monitor3-2](own-3-each-epoch-has-a-stamp.md): old monitors still went unnoticed in three ways, and a bare claim stopped new ones
- [operator-2, operator-7, operator-8, operator-10, store-3](operator-7-disks-were-taken-by-name.md): disks were formatted, written to or given away on the strength of their names
- [operator2-1, operator2-2](operator2-1-a-new-zeroed-device.md): a node of `up` refused a new zeroed device, and a fast clock's credential beat the operator's
- [operator-19, operator-20](operator-19-join-could-not-be-repeated.md): a repeated `join` believed its own files, or had lost its key
- [guests-1, guests-2, guests-13d](guests-1-2-a-reload-lost-hold-of-its-volumes.md): a reload lost hold of its guests' volumes
- [guests-3](guests-3-a-reload-killed-the-gateway.md): a reload killed the gateway if it could not start on its configuration
- [clients-2, clients-2b](clients-2-a-waiting-guest-looked-closed.md): a volume whose guest waited for its gateway could be renamed or rolled back
- [confirm-1](confirm-1-a-target-waited-for-a-dead-source.md): a rightful domain waited for ever for its dead source
- [mirror-1](mirror-1-a-source-that-had-reconnected.md): a mirror won against a source that had reconnected
- [forced-1](forced-1-a-reader-kept-the-volume.md): a reader kept a volume from the holder that had been forced in
- [fronts-1](fronts-1-a-launchers-end-lifted-a-bar.md): a launcher's end lifted the bar on its VM
- [attach-13](attach-13-a-containers-boot-id.md): a container's new boot id lifted a bar
- [fronts-2](fronts-2-another-clusters-volume.md): a vhost guest was given another cluster's volume
- [k-6](k-6-a-reader-became-a-writer.md): a reader of an attached volume could write after the detach
- [attach-21](attach-21-two-domains-wrote-one-volume.md): two domains wrote one private volume
- [attach-18](attach-18-a-neighbour-was-cut-off.md): a domain's end paused its neighbour on a shared volume
- [attach-2](attach-2-a-memory-snapshot-was-restored.md): a memory snapshot was restored onto a newer disk
- [attach-23](attach-23-an-image-in-a-pipe.md): an older image was restored through a pipe
- [attach-4](attach-4-a-start-that-timed-out.md): a start that timed out kept the volume, and let an outdated image in
- [attach-14](attach-14-a-late-save.md): a save that was reported late vouched for a changed volume
- [leads-27](leads-27-a-refused-restores-note.md): a restore that libvirt refused made the hook refuse the next start
- [clients1-2](clients1-2-two-restores-at-once.md): two restores at once let an outdated image in
- [attach-5](attach-5-a-confirmation-lasted-for-ever.md): after `volume confirm`, no write outdated an image
- [steps-2](steps-2-an-image-from-0.2.md): an image from release 0.2 was restored onto a newer disk
- [attach-6](attach-6-a-remade-shared-volume.md): an image was restored onto a shared volume that had been made anew
- [clients1-7](clients1-7-a-reader-was-restored-onto-another-volume.md): a domain with a read-only disk was restored onto another volume
- [attach-15](attach-15-a-replaced-vms-image.md): a replaced VM's image was restored in place of its successor's
- [leads-4, k-5](leads-4-a-copy-of-an-older-image.md): an older image was restored after a plain `cp`, or with a slow clock
- [k-63](k-63-snapshots-and-block-devices.md): the hook checked neither snapshots nor the host's block devices
- [k-63b](k-63b-two-domains-wrote-one-device-of-the-host.md), of which a part is open: two domains could write one device of the host
- [fronts2-2](fronts2-2-a-migrated-reader-held-nothing.md): a migrated domain no longer held a volume that it read
- [fronts2-3](fronts2-3-a-stranger-outlived-its-domain.md): a refused write landed once the volume's domain had ended
- [fronts2-4](fronts2-4-a-volume-was-plugged-into-two-domains.md): two domains wrote one private volume that was plugged into both
- [fronts2-5](fronts2-5-a-container-hid-its-clients.md): a gateway in a container let a replaced VM write
- [fronts2-6](fronts2-6-a-bitmap-froze-a-migration.md), which is open: a domain cannot migrate if QEMU itself writes on the target
- [fronts2-8](fronts2-8-a-second-migration-never-wrote.md): a migration that followed a cancelled one left its guest unable to write
- [fronts2-9](fronts2-9-a-replaced-sharer-migrated.md): a replaced domain wrote its shared volume once it had been migrated
- [fronts2-10](fronts2-10-a-cut-off-sharer-outdated-nothing.md): a sharer that was cut off from the monitors outdated no image
- [k-75](k-75-writes-were-held-after-a-keepers-death.md): a domain's writes were held after its keeper had been killed
- [k-73](k-73-a-refused-copy-crashed-qemu.md): a refused copy could crash the source's QEMU
- [gateway-1](gateway-1-a-reload-on-a-full-file-system.md): a reload on a full file system ended vhost and the hook's orders
- [gateway-2](gateway-2-clients-took-the-last-descriptors.md): clients could take a gateway's last descriptors
- [gateway-3](gateway-3-a-second-reload-was-refused.md): a reload that closely followed another was refused
- [k-86](k-86-a-reload-drops-tls-clients.md): a reload disconnected NBD clients that use TLS
- [fronts2-11](fronts2-11-a-stranded-sharer-wrote.md): a failed migration's target wrote a shared volume beside its source
- [mends9-2](mends9-2-a-restart-forgot-the-first-domain.md): a restart let a second domain have a plugged volume
- [mends9-5](mends9-5-a-migration-after-a-commit.md): a migration after a commit never wrote
- [mends9-7](mends9-7-a-reader-kept-its-neighbour-out.md): a migrated reader kept its neighbour from starting
- [mends9-6](mends9-6-a-cold-migration-is-refused.md): a cold migration is refused while a neighbour migrates
- [record-3b](record-3b-an-owed-write-without-its-trail.md), which is open: a vhost guest's owed write can still take effect twice
- [mends11-4](mends11-4-a-replaced-sharer-escaped.md): a replaced sharer still escaped by migrating
- [mends11-5](mends11-5-a-migration-stopped-its-neighbours.md): a migration stopped its neighbours' writes
- [mends11-6](mends11-6-a-moved-disk-is-read-only.md): a disk that moves between domains after a restart is read-only
- [leads-5](leads-5-another-machines-gateway.md): the hook did not see another machine's gateway (k-63)
- [leads-7](leads-7-a-domains-start-lifted-every-bar.md): a domain's start lifted the bar on another client
- [leads-8](leads-8-a-successor-on-the-same-gateway.md): a replaced VM overwrote its successor on the same gateway (k-61)
- [k-7](k-7-no-bar-on-a-shared-volume.md): no bar covered a shared volume
- [leads-11](leads-11-a-vm-replaced-under-0.2.md): an NBD client that was replaced under release 0.2 wrote after the step (upgrade-1)
- [leads-15](leads-15-an-import-let-an-old-guest-in.md): an import did not keep out a vhost guest from release 0.2
- [clients1-3](clients1-3-a-stranger-at-a-domains-door.md): a hot-plugged disk wrote through another domain's attachment
- [mends3-1](mends3-1-notes-of-restores.md): the notes of restores refused the latest image, and let an outdated one in (mends3-6)
- [mends3-2](mends3-2-a-reader-reconnected.md): a reader became a writer by connecting again
- [clients-6, clients-6b](clients-6-a-replaced-guest-came-back.md): a guest that had been replaced took its volume back
- [attach-3, steps-3](attach-3-a-dead-lane-was-the-successor.md): a migrated guest never wrote again if its volume had changed lanes
- [attach-8](attach-8-a-dead-lane-was-asked.md): a target waited for a source that had closed
- [record-4, snaps-6](record-4-a-source-stood-beside-nobody.md): a source that connected after its target never wrote again
- [record-2](record-2-shared-during-a-migration.md): a source read what its target had overwritten
- [snaps-1](snaps-1-a-target-read-beneath-a-snapshot.md): a migration's target read overwritten bytes while a snapshot was being taken
- [attach-7](attach-7-a-reload-counted-as-silence.md): a gateway's reload gave a running domain's volume away
- [attach-22](attach-22-unshare-spared-a-dead-holder.md): `unshare` did not bar a gateway that had restarted
- [leads-21, attach-20](leads-21-a-reader-kept-the-owner-out.md): a reader kept a volume's owner out
- [attach-1](attach-1-a-failed-migrations-target-took-the-volume.md): a failed migration's target took the volume
- [k-17](k-17-any-gateway-could-pose-as-a-target.md): any gateway could take a running VM's volume
- [k-3, leads-1](k-3-a-copier-beat-an-idle-source.md): a copier took the volume from an idle source
- [attach-12](attach-12-a-detach-freed-a-mirror.md): detaching a dead source let a waiting mirror zero the volume
- [leads-6](leads-6-a-reader-hid-a-lost-source.md): a reader that left hid a source's lost connection
- [leads-10, k-62, k-89](leads-10-a-replaced-vm-was-migrated-back-in.md): a replaced VM that was migrated by hand took the volume from its successor
- [leads-18, k-101](leads-18-a-twice-migrated-guest-waited.md): a guest that was migrated twice without writing waited for good
- [attach-9](attach-9-a-bare-write-ended-an-attachment.md): a write by the bare name ended a domain's attachment
- [attach-11](attach-11-a-reader-was-a-target.md): of two domains that read one volume, only the first could migrate
- [attach-17](attach-17-a-dead-target-spoilt-an-image.md): a dead migration target made a later saved image useless
- [mends4-6](mends4-6-a-look-at-a-lost-sources-disk.md): a look at a lost source's disk freed its target
- [mends4-7](mends4-7-a-vhost-sources-crash-frees-its-target.md): a vhost source's crash freed its target
- [mends4-3](mends4-3-a-closed-source-does-not-free-its.md): a closed source did not free its target
- [mends4-4](mends4-4-a-mirror-wipes-a-volume-through-attachments.md): a mirror wiped a volume through attachments
- [mends4-5](mends4-5-a-mirror-wipes-a-shared-volume-before.md): a mirror wiped a shared volume before `upgrade finish`
- [k-60](k-60-a-shut-down-source-freed-its-target.md): a failed migration's target wrote once its source was shut down
- [fronts2-7](fronts2-7-a-reload-made-zeroing-look-like-a-copy.md): after a reload, a guest that zeroed its disk's start could never write again
- [k-61](k-61-a-replaced-client-on-tcp.md): a replaced client on TCP overwrote its successor
- [mends4-1](mends4-1-a-migrated-guest-with-no-attachment-never.md): a migrated guest with no attachment never wrote
- [fronts2-1](fronts2-1-a-newcomer-during-a-reload-barred-a-sharer.md): a newcomer during a reload barred a shared volume's client
- [mends9-1](mends9-1-a-reload-hid-a-copy.md): a reload hid a copy of a volume onto itself
- [mends9-3](mends9-3-a-backup-barred-a-sharer.md): a backup barred another sharer
- [mends9-4](mends9-4-a-trim-kept-a-closed-source-attached.md): a trim kept a closed source attached
- [field-4](field-4-a-gateways-twin-shares-its-attachments-and.md): a gateway's twin shared its attachments
- [leads-24, mons-7](leads-24-a-volume-delete-force-that-is-refused.md): a `volume delete --force` that was refused had ended the VM's attachment
- [leads-31](leads-31-a-snapshot-that-ends-a-dead-holder.md): a snapshot that ended a dead holder failed, and blamed a stalled group
- [seeds4-1](seeds4-1-a-target-took-its-sources-place.md): a target took the place of its source's ended lane
- [fronts3-1](fronts3-1-a-replaced-sharer-returned-early.md): a replaced sharer returned before its successor wrote
- [fronts3-4](fronts3-4-a-close-was-forgotten.md): a reload or an election forgot that a source had closed
- [fronts3-7](fronts3-7-an-old-image-on-a-token.md): an old image was restored onto an operator's attachment
- [fronts3-8](fronts3-8-a-reading-host-made-the-next-read-only.md): an NVMe host that had read made the next one read-only
- [seeds4-1b](seeds4-1b-another-vms-close-freed-a-target.md): another VM's close freed a replaced one's target
- [mends15-5](mends15-5-a-stranded-sharer-takes-its-sources-departure.md): a stranded sharer took its source's departure
- [mends15-6](mends15-6-a-restore-frees-a-stranded-sharer.md): a restore freed a stranded sharer
- [mends15-1](mends15-1-sharers-that-fail-over-replace-each-other.md), which is open: sharers that fail over replace each other
- [mends15-4](mends15-4-a-lost-backup-still-stops-a-migrated-sharer.md): a lost reader still stopped a migrated sharer
- [fronts3-9](fronts3-9-a-neighbours-migration-shuts-an-idle-sharer-out.md): a neighbour's migration shut an idle sharer out
- [sharers-1](sharers-1-a-lost-successor-replaced-nobody.md): a successor that was lost before it wrote replaced nobody
- [mends18-2](mends18-2-a-forgotten-sharer-was-never-held.md): a replaced sharer that a restore forgot was never held
- [mends18-3](mends18-3-newcomers-made-a-held-target-hang.md): newcomers made a held target on TCP hang
- [mends18-4](mends18-4-a-restore-keeps-an-earlier-sharer-held.md), which is open: after a restore, an earlier sharer cannot be confirmed
- [sharers-2](sharers-2-a-restore-forgot-a-succession.md): a restore forgot whom a successor would replace
- [fronts2-11b](fronts2-11b-a-held-target-kept-newcomers-out.md): a held target on TCP kept newcomers out
- [k-101](k-101-chains-of-targets.md): chains of migrations had not been tried in every order
- [mends11-1](mends11-1-a-vm-that-dropped-root.md): a replaced VM that had dropped root was served
- [mends11-3](mends11-3-a-look-from-its-machine.md): a look from its machine let a replaced client back in
- [k-76](k-76-a-target-waited-in-silence.md): a target's write waited for an operator in silence
- [leads-2, k-60](leads-2-a-mirror-wiped-what-both-ends-may-write.md): QEMU's mirror wiped a volume that both ends could write
- [leads-3](leads-3-migrate-disks-copied-a-shared-volume.md): `--migrate-disks` copied a shared volume onto itself
- [handover-1](handover-1-a-rightful-target-was-refused.md): a migrated guest could be refused its disk for good
- [k-104](k-104-no-record-meant-a-guess.md): without libvirt's record, a hand-over was guessed
- [clients-5](clients-5-a-source-was-locked-out.md): the source of a migration was locked out after its gateway had been down for a minute
- [guests-7, guests-8a, guests-8b](guests-7-8-late-writes.md): a dead client's write landed on its successor's
- [guests-8b](guests-8b-a-proxy-hides-a-death.md): a proxy hides a client's death
- [layers-11a](layers-11a-a-predecessors-answer.md): a restarted gateway took its predecessor's diff for its own
- [promises-1, promises-2, copies-2, copies-3, copies-4, promises-5, node-5](promises-1-repair-destroyed-the-last-good-copy.md): repair destroyed the last good copy, and forgot damage
- [copies-5](copies-5-a-refusal-was-remembered.md): a stale member's refusal was remembered for ever
- [node-4](node-4-a-learner-testified.md): an acknowledged write was discarded because a learner lacked it
- [monitor-1, promises-3](monitor-1-a-leader-cut-off.md): a leader that was cut off from the nodes kept the lead
- [monitor-7, own-4, monitor-8](monitor-7-one-failure-domain.md): the planner mistook who shares a failure domain
- [operator-4, operator-13, operator-14](operator-4-the-last-holders.md): a group's last holders were miscounted, and could be removed
- [quorum-1](quorum-1-old-disks-and-changes-of-members.md): old monitors did not wait for one that was added since
- [operator-5, monitor-2, operator-6](operator-5-histories-have-an-origin.md): one history of the monitors overwrote another
- [monitor-3, monitor3-1, monitor4-1](monitor-3-orders-take-effect-once.md): a retried order took effect twice
- [operator-3, own-3](operator-3-empty-monitors-and-backups.md): empty monitors founded a second cluster, and its backup replaced the good one
- [consensus3-1](consensus3-1-a-large-backup-timed-out.md): a backup that took over 7 s failed
- [monitor4-3](monitor4-3-a-primary-had-nobody-to-ask.md): with every monitor down, a primary had nobody to ask for the map; closed once [gateways passed steps on](../news.md)
- [monitor2-4, monitor3-3, monitor4-2](monitor2-4-a-copy-founded-a-cluster.md): an unused copy of a cluster's directory founded a second cluster, and an old cluster's refusal made no sense
- [operator-12, layers-8, operator-22](operator-12-what-a-restore-undid.md): a restore undid renames, resizes and a finished upgrade
- [vms-3, vms-4](vms-3-qemu-gave-up-on-a-gateway.md): a gateway's restart hung a guest's disk under QEMU 7.2
- [vms-8, vms-4, vms-9](vms-8-qemu-saw-its-socket-close.md): QEMU saw its socket close, and lost pages, repeated writes or hung
- [vms-9](vms-9-a-source-repeated-its-writes.md): a source that was left running repeated its writes, even with no keeper
- [keeper-1](keeper-1-a-keeper-can-be-killed.md): a migration left stale pages if the guest's keeper was killed
- [pages-1](pages-1-a-withheld-write-was-done-twice.md): a write whose answer was withheld was done twice
- [pages-2](pages-2-a-stalled-migration-stalls-reads.md): open: a migration that stalls holds up its guest's reads
- [vhost3-1](vhost3-1-idle-front-ends-blocked-a-socket.md): four idle front ends kept every other from their socket
- [keeper-2](keeper-2-qemu-7-2-loses-its-socket.md): open: QEMU 7.2 loses track of its socket if a stopped guest's keeper is killed
- [vhost2-1](vhost2-1-a-late-write-passed-an-open-target.md): a source's late write landed on that of a migration's target
- [vhost2-2 to vhost2-7](vhost2-2-what-keepers-brought.md): what an attack on the keepers and the note found
- [guests2-3](guests2-3-many-volumes-took-all-the-mappings.md): one tenant's volumes used up the gateway's room for mappings
- [guests2-1, guests2-2, part of vms-9](guests2-1-a-guest-waited-for-a-volume-that-had-moved-on.md): a vhost guest waited for a volume that had moved on, and a reload cancelled a stop
- [guests-9a](guests-9a-flushes-were-free.md): a vhost guest's flushes slowed its whole lane
- [store-2, node-1, node-2, store-R1](store-2-full-tails.md): full tails made groups wait for each other for ever
- [trust-4, trust-8, trust-9, trust-10b](trust-4-stuck-peers-and-replays.md): what stuck peers, silent ones, a replay or a revoked monitor could cost a pair that was well
- [trust-7](trust-7-the-old-key-got-a-new-credential.md): replacing the signing key did not shut out whoever had the old one
- [operator-9, operator-9b, vms-5](operator-9-migrations-left-volumes-shared.md): libvirt's migrations left volumes shared, so that a VM could run twice
- [operator-15, trust-10a, quorum-5](operator-15-renewals-were-taken-on-trust.md): renewals were reported that had failed, or that nobody would accept
- [operator-23, operator-R, trust-10c](operator-23-cinder-miscounted-attachments.md): Cinder cut off a running instance, and four smaller faults
- [gateway3-1, gateway3-2, gateway3-3](gateway3-small-faults.md): a trim filled a hole, Cinder's watcher gave up, and `status` named the wrong cause
- [gateway4-1 to gateway4-5](gateway4-fixes-that-cost-too-much.md): waits behind a stalled group, a slow return, a stall that recurred, and two faults of NVMe
- [node-9, node-8, node-11](node-9-a-scrub-ended-unfinished.md): a scrub ended with copies unchecked, or never ended
- [own-1](own-1-two-members-disagreed.md): two members disagreed, and reads got either
- [layers-5, node-7, layers-11b, node3-1](layers-5-one-block-stopped-all-reclaiming.md): one lost block stopped other volumes' merges and flattenings
- [trust-2, node-12](trust-2-request-ids-had-no-bound.md): request ids had no bound, and could fail every disk
- [guests-6](guests-6-tls-swallowed-a-request.md): NBD over TLS swallowed a request
- [guests-11, guests-13b, guests-13c](guests-11-13-a-reload-dropped-or-kept-the-wrong-guests.md): a reload dropped guests that it should keep, and kept some that it should drop
- [guests-12](guests-12-a-queue-waited-for-itself.md): an NVMe queue that sent data in parts waited for itself
- [vms-7](vms-7-a-stall-used-up-the-retries.md): a long stall used up the retries of an NVMe host without multipath
- [guests-9b, guests-9c, layers-7, guests-10, guests-13a](guests-9-10-13-one-tenant-took-a-lane.md): one tenant took a lane's time, memory or places
- [layers-10, layers-11c](layers-10-11c-waits-for-the-wrong-thing.md): a deletion ended a gateway, and a dead client's volume stayed open
- [ci-one-copy](ci-one-copy-test-compared-unlike-runs.md): a test of one-copy groups' priority compared unlike runs
- [layers-1, layers-11d](layers-1-sectors-beneath-snapshots.md): small writes beneath many snapshots stopped the cluster, and reads there had no bound on memory
- [quorum-4, quorum-6, quorum-R](quorum-4-replacing-monitors.md): replacing monitors, and the wall clock
- [operator-11, operator-21, monitor-R4](operator-11-restores-that-failed.md): restores that were refused, or left the monitors unfit
- [monitor-R4](monitor-R4-a-small-disk-refused-a-restore.md): one small disk had a restore refused, however new the backup
- [recall-1](recall-1-small-disks-forget-at-a-restart.md): open: if every disk is small, restarts can have a new backup refused
- [recall-2](recall-2-a-restore-adopted-too-few-layers.md): after a million snapshots of one volume, a restore lost its latest writes
- [ledger-1](ledger-1-a-restore-skipped-too-few-numbers.md): a cluster that was restored from an old backup served nothing
- [retire-1](retire-1-a-new-lane-was-taken-for-idle.md): a gateway that had just booted was retired as idle
- [quorum-2](quorum-2-retired-gateways.md): gateways that had gone were never forgotten
- [node-3, quorum-R](node-3-refused-after-a-salvage.md): a gateway that stayed up was refused for ever after a salvage
- [node-10](node-10-a-joiner-on-slow-disks.md): where all disks were slow, a busy group never got its third member back
- [layers-4](layers-4-a-large-diff.md): a large snapshot could not be exported or compared
- [promises-8](promises-8-one-read-stopped-its-volume.md): under overload, one read that rightly waited stopped its whole volume
- [quorum-3, promises-4, promises-6, promises-7, promises-11a](quorum-3-groups-waited-for-a-verdict.md): groups that made no progress waited for a verdict that never came
- [stalls-1](stalls-1-one-party-can-change-many-groups.md), open: one party's word of a stall can change many groups
- [promises-11d](promises-11d-zeroes-left-a-hole.md): write-zeroes with `NO_HOLE` left a hole in part of a block
- [vms-6](vms-6-a-refusal-hung-an-nvme-host.md): one refusal stopped an NVMe host for two minutes
- [monitor-4a, monitor-4b, layers-11e](monitor-4-work-that-grew-with-snapshots.md): the leader's work for a listing or a grant grew with the snapshots
- [monitor-4b](monitor-4b-encoding-held-up-heartbeats.md): encoding a large state held up Raft's heartbeats
- [monitor-R3](monitor-R3-running-out-of-numbers.md): volumes and snapshots could use up their numbers
- [monitor-6, monitor-R1, monitor-R2](monitor-6-three-queues-of-the-leader.md): one party crowded out the others at the leader
- [trust2-1](trust2-1-old-monitors-overtook-the-proof.md): old monitors went unnoticed once they had overtaken the proof
- [trust2-2](trust2-2-refusing-format-4.md): a monitor wrote to the old state that it refused
- [forgot-1](forgot-1-a-flattening-outlived-its-grant.md): a gateway went on flattening a clone after its grant had been withdrawn
- [own-2, recent-2](own-2-a-gateways-evidence.md): a gateway's evidence stopped only that gateway
- [proofs-1, proofs-2](proofs-1-who-waits-for-a-writer.md): a new member did not wait for a writer's proof, and a rolling restart did
- [operator-10b](operator-10b-a-node-asks-first.md): a node that was down at its removal wrote once more to its old disk
- [store-6](store-6-a-full-file-system.md): once sparse disks had filled their file system, deleting a volume freed nothing
- [store-6](store-6-writes-that-outlive-their-guest.md): writes that waited for room kept their volume from being deleted
- [own-6](own-6-room-for-an-absent-node.md): a node could not catch up with what was written in its absence, and a full member held up a group of two
- [own-6](own-6-room-without-the-monitors.md): the same with the monitors down or far away, or after a power cut. Open: both members restart just as one is overfilled
- [promises-11a](promises-11a-room-for-a-second-copy.md): tenants took the room of a second copy
- [promises-11a](promises-11a-a-reserve-for-two-deaths.md): disks that were full before two nodes died had no room for second copies. Open: three deaths, or disks that were too full when nodes came or went
- [space-1, space-2](space-1-the-reserve-and-odd-shapes.md): a drain or a rebuild could leave a cluster full for tenants, and `status` did not explain the reserve's limits
- [space-3, space-4](space-3-unequal-groups-outgrew-an-absent-node.md): unequal groups outgrew an absent node while the monitors were down, and as it came back. Open: one huge group still can
- [store-5](store-5-trims-filled-the-index.md): trims filled the index, while the disks showed as empty
- [layers-9](layers-9-a-merge-in-a-full-cluster.md): in a full cluster, deleting overwritten snapshots could free nothing
- [node2-1, node2-2](node2-1-a-disk-that-read-nothing.md): a disk that read nothing for a while, or a restore, lost the last good copy
- [disks-1](disks-1-recovery-believed-a-failed-read.md): recovery believed a failed read, and wrote over its own index
- [disks-4](disks-4-eio-after-one-error-on-each-member.md): one passing error on each member gave EIO
- [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md): a returning node freed the only good copy of a block that had been merged
- [leaves-1](leaves-1-a-learner-was-promoted-past-a-proof.md): a learner was promoted past a gateway's proof
- [leaves-2](leaves-2-a-reused-address-took-a-rack.md): a node at a dead machine's address counted as in its rack
- [daily-3](daily-3-an-older-token-joined-without-a-rack.md): an older token joined a host in no rack
- [rescue-13](rescue-13-maintenance-held-no-roll-call.md): `maintenance begin` and `node sideline` dropped a group's last live member
- [path-2, leads-26](path-2-trims-took-space.md): once a volume had had a snapshot, its trims took space and freed none
- [path-3](path-3-a-merge-had-no-room.md): a full cluster never merged a deleted snapshot, so overwrites failed
- [disks-3](disks-3-a-blind-disk-was-healthy.md): a disk that read nothing right was called healthy and repaired
- [leaves-3](leaves-3-a-replaced-member-was-not-heard.md): a member that had just been replaced was not heard
- [leads-13](leads-13-a-gateways-proof-was-not-waited-for.md): old data was served while a gateway had proof of a later write
- [rescue-5, k-47](rescue-5-a-stale-member-went-on.md): after a restore, a stale or empty member went on with no salvage
- [rescue-20](rescue-20-a-restore-believed-old-disks.md): a restore served disks that its own backup proved to be old
- [leads-29, k-65](leads-29-a-write-on-one-machine.md): a write was acknowledged by two nodes on one machine
- [core1-1](core1-1-a-damaged-member-was-outvoted.md): one rotten bit on the only honest disk let two old disks win
- [core1-2](core1-2-a-marker-was-not-heeded.md): a marker that remembered better did not stop a group that had gone back
- [core1-5](core1-5-status-names-16-lost-blocks-for-each.md): `status` named 16 lost blocks for each node, and said that every other block was served
- [core1-6](core1-6-accept-old-says-that-a-clone-has.md): `accept-old` said that a clone had lost nothing, while the block gave EIO
- [core1-7](core1-7-one-lost-block-keeps-a-lone-survivor.md): one lost block kept a lone survivor from its second copy
- [rescue-8](rescue-8-a-lost-block-of-a-deleted-parent.md): a lost block of a deleted parent left the cluster "Healthy"
- [leads-30](leads-30-for-a-lost-block-status-names-a.md): three reports of a lost block were wrong
- [disks-6](disks-6-a-full-file-system-stops-reads-too.md): a full file system stopped reads too, and `status` then blamed the disks
- [tools1-8](tools1-8-a-disks-sixteenth-enlargement-is-ignored-in.md): a disk's sixteenth enlargement was ignored in silence
- [core2-5](core2-5-another-branch-was-merged.md): a catch-up wrote another branch's bytes over a snapshot's last good copy
- [core2-4](core2-4-joined-gaps-stopped-a-sound-group.md): once a gateway was unheard, later power cuts had sound disks called old
- [tools2-6](tools2-6-a-restore-awaits-the-backups-gateways.md): after a restore, `status` blamed a power cut for a wait
- [core2-6](core2-6-a-blind-last-copy-was-exchanged.md): a last copy that read nothing for 20 s was exchanged for empty ones
- [core3-1](core3-1-a-rotten-log-was-believed.md): a monitor whose log had rotted away voted as if it were sound
- [core3-2](core3-2-a-rotten-bit-crashed-a-monitor.md): one rotten bit made a monitor panic at every start
- [core3-3](core3-3-forgotten-snapshots-kept-their-space.md): snapshots that a restore had forgotten kept their space
- [tools3-1](tools3-1-a-dead-node-kept-a-cluster-full.md): a dead node kept an emptied cluster "full"
- [tools3-2](tools3-2-a-dry-run-passed-a-bad-token.md): a dry run passed a join whose token was refused
- [tools4-3](tools4-3-a-disk-was-judged-by-its-ends.md): a disk with data only between its ends was formatted without `--force`
- [tools3-5](tools3-5-a-replaced-key-was-told-no-quorum.md): a credential of a replaced signing key was told "no quorum"
- [tools4-1](tools4-1-monitors-with-ended-credentials-never-returned.md): monitors whose credentials had all ended never returned
- [tools4-2](tools4-2-finish-forgot-a-stopped-gateway.md): `upgrade finish` left a stopped gateway behind without a word
- [tools4-4](tools4-4-reinstate-revived-a-superseded-certificate.md): after a restore, `credential reinstate` revived a superseded certificate
- [core4-3](core4-3-one-failed-write-ended-a-monitor.md): one failed write of its disk ended a monitor
- [tools3-3](tools3-3-a-restore-gave-no-word-of-doubted-names.md): a restore did not say that it doubted every new name
- [mends8-3](mends8-3-a-reach-outlived-its-history.md): a marker kept a history that had been given up
- [mends8-4](mends8-4-replay-dropped-a-proved-checksum.md): a block that had rotted in one journal gave EIO beside two good copies
- [mends8-5](mends8-5-a-clones-partial-trims-took-space.md): a clone's trims of sectors took space
- [X8](X8-a-slow-clock-outlasts-a-lease.md), which is open: a slow clock outlasts a lease
- [k-97](k-97-five-rules-had-no-test.md): the simulator did not notice the removal of five rules
- [k-85](k-85-a-twin-takes-over.md), which is open: a twin that is left running takes a silent node's place
- [leaps-1](leaps-1-a-restore-ran-out-of-layers.md): a restore hid a volume's latest writes once its layer numbers ran short
- [k-88](k-88-mended-pages-are-not-counted.md), which is open: a scrub does not count the pages of checksums that it mends
- [core2-1](core2-1-a-zeroed-block-came-back.md): a zeroed block got its old bytes back
- [core2-3](core2-3-a-clones-trims-took-space.md): a clone's trims of what nobody had written filled the cluster
- [core1-3](core1-3-a-catch-up-outran-its-notes.md): a catch-up destroyed the old copies for which it had no room to keep notes
- [mends1-1](mends1-1-a-rolled-back-layer-was-merged.md): a catch-up took a layer that was rolled back for a merged one
- [mends1-2](mends1-2-trims-beside-masks-freed-nothing.md): trims beside old masks freed nothing
- [mends1-3](mends1-3-a-fold-believed-a-blind-disk.md): a fold believed a disk that read nothing right
- [node2-5](node2-5-a-block-without-its-checksum.md): one bad sector on each member cost blocks their checksums; where every record of them is lost, an operator may accept an old copy
- [core-3](core-3-eio-after-a-rebuild.md): after a rebuild, a read got EIO instead of waiting for the one good copy
- [dispute-1](dispute-1-eio-while-the-third-lags.md): a disputed block gave EIO while the third member lagged
- [marks-1](marks-1-a-hung-holder-was-not-named.md): `status` did not name a hung disk that held the last good copy, and advised replacing it
- [repair3-1](repair3-1-a-mended-block-was-called-lost.md): a block that had been mended was still called lost
- [repair3-2](repair3-2-a-rebuild-among-stalls.md): a rebuild among stalls could take twice as long
- [twins-1](twins-1-a-page-was-folded-twice.md): a checkpoint that mended a twin could overwrite the checksums that still stood
- [fold-1](fold-1-an-empty-segment-was-not-freed.md): a bad twin, or a checkpoint at the wrong moment, kept a trimmed segment from being freed
- [twins-2](twins-2-a-paused-source-slowed-its-askers.md): a source that had paused slowed those who copied from it
- [node2-3](node2-3-a-late-acknowledgement.md): an acknowledgement that came after a salvage had its gateway refused for ever
- [node2-4](node2-4-a-scrub-and-a-lagging-node.md): a scrub waited without end for a node that lagged
- [monitor2-1, monitor2-2](monitor2-1-lifting-a-stop.md): a stop that had been lifted blocked a cold start, and a failed revocation lifted one
- [stalls2-1](stalls2-1-a-proof-outlived-its-write.md): the proof of a write that had been given up stopped a healthy group
- [stalls2-2, stalls2-3, stalls2-4](stalls2-2-a-gateways-claims-hindered-cures.md): one gateway's claims hindered the cure of real faults
- [health-1](health-1-down-behind-a-full-link.md): a live node behind a full link was declared down
- [health-2](health-2-a-new-leaders-first-verdict.md): a new leader took up to 160 ms to drop a dead node
- [health-3b](health-3b-a-lossy-link-is-sometimes-felt.md): a slightly lossy link was still felt in some runs
- [health-3](health-3-a-slightly-lossy-link.md): a link that lost 1% was felt for up to 10 s and more
- [health-4](health-4-how-long-load-excuses.md): load excused a sick disk for too long, and a hot node not long enough
- [health-5](health-5-a-return-fills-a-narrow-link.md): a node that returned was sent all that it had missed at once
- [own-8](own-8-the-onset-of-an-overload.md): nothing bounded the onset of an overload
- [own-8, and the slow disk on noisy hardware](ci-two-tests-that-tossed-a-coin.md): two tests turned with any change of the dice
- [stalls2-5](stalls2-5-a-proof-came-too-soon.md): a gateway's proof kept a write from being taken back
- [last-1](last-1-a-disk-that-garbled-its-reads.md): a disk that garbled its reads for a while lost the last good copy
- [seeds3-1](seeds3-1-a-copy-that-nobody-asked.md): a block was called lost while a node that had been let go still had it
- [seeds3-2](seeds3-2-one-slow-answer-kept-a-learner-out.md): one slow answer kept a learner out for two minutes
- [seeds3-3](seeds3-3-the-check-ignored-the-tail.md): the check of a damaged disk ignored its tail
- [own-12](own-12-a-repair-hid-behind-its-own-lags.md): a repair that made nodes lag was excused by those lags
- [seeds4-1](seeds4-1-the-check-trusted-an-unscrubbed-disk.md): a seed failed because the check trusted a disk that nobody had scrubbed
- [seeds4-3](seeds4-3-a-simulated-vm-never-showed-that-it-was-alive.md): seeds failed because a simulated VM never showed that it was alive
- [seeds4-4](seeds4-4-a-restore-left-a-deletion-half-done.md): a restore left a deletion half done, so some nodes kept the volume for ever
- [seeds4-5](seeds4-5-the-operator-forced-a-replaced-vms-target.md): the simulated operator forced the target of a replaced VM
- [ci-5](ci-5-linux-raises-sigpipe.md): Linux's NVMe host killed a reader with SIGPIPE
- [cinder-1 to cinder-4](cinder-1-a-forced-off-host-came-back.md): a host that Cinder had forced off wrote to the reverted volume, and smaller faults
- [clients-1](clients-1-a-busy-host-sent-no-keep-alive.md): a busy NVMe host lost its controller for want of a keep-alive
- [clients-1b](clients-1b-a-queue-deeper-than-its-retries.md): an NVMe host without multipath failed requests that waited minutes for a limit
- [clients-3](clients-3-write-zeroes-never-ended.md): write-zeroes over NVMe never ended on a limited volume
- [clients-4](clients-4-a-reset-failed-the-hosts-sends.md): a gateway's restart failed the writes of an NVMe host without multipath
- [ci-4](ci-4-the-stalled-node-was-no-member.md): a test stalled a node that was lagging
- [health-6](health-6-the-onset-of-a-hot-chunk.md): nodes that suddenly got all the load were sidelined
- [monitor-5, promises-9, promises-11e](monitor-5-a-verdict-needs-a-second-opinion.md): healthy nodes were sidelined for their load, their path to the leader or a cut
- [own-9, own-11](own-9-11-a-starved-fleet.md): the leader made a fleet that was short of processors go backwards
- [own-11](own-11-a-cold-start-crawled.md): a cold start of 1,500 nodes crawled, or never ended
- [health2-1 to health2-3](health2-starvation-and-arrears.md): a few sick nodes passed for a starved fleet, and some floods crowded out others
- [promises-10](promises-10-a-sick-disk-came-back.md): a disk that stayed sick was taken back, refilled and sidelined again
- [promises-11b](promises-11b-one-copy-under-overload.md): under overload, a group on one copy waited for half a minute
- [last copy](last-copy-a-repair-that-stopped.md): its repair stopped for minutes, and its progress was thrown away
- [ci-2](ci-2-the-scale-test-shared-its-processors.md): the test of 48 nodes shared its processors with the simulator's, and a starved fleet gave no verdict on a slow disk
- [verdicts-1](verdicts-1-starved-hosts-passed-for-slow-disks.md): starved hosts passed for slow disks
- [verdicts-2](verdicts-2-nodes-believe-a-gateways-figures.md): a gateway that lied about its queues or its use held back others' volumes
- [verdicts-3](verdicts-3-a-sudden-shortage.md): a sudden shortage of processors has healthy nodes marked down
- [verdicts-4](verdicts-4-disks-that-are-often-slow.md): among idle disks that are all often slow, some are sidelined
- [k-82](k-82-a-flood-was-blamed-for-a-sick-disk.md), which is partly open: `volume explain` blamed a flood for a disk that was also sick
- [k-83, k-74](k-83-a-mild-slowdown-is-forgotten.md), which are open: mild slowdowns, and two slow members near the peak
- [promises-6, k-106](promises-6-a-stutter-put-off-every-cure.md), which is partly open: a fleet that stuttered put off every cure by half a minute
- [verdicts-5](verdicts-5-floods-still-raise-a-warning.md): deep floods still raise a warning now and then, which no longer blames a node; it is open
- [twins-3](twins-3-some-rebuilds-are-slowed-by-stalls.md): stalls still slow some rebuilds by more than half; it is open
- [core-1](core-1-a-stall-of-every-disk.md): a stall of every disk sidelined whoever met it first
- [core-2](core-2-probation-on-a-starved-fleet.md): a slow disk passed its probation on a starved fleet
- [identity-1](identity-1-peers-kept-a-dead-address.md): a node stayed unreachable after its address had changed
- [identity-2](identity-2-a-twin-ended-the-node.md): a second process with a node's credential ended the one that served
- [identity-3](identity-3-a-renamed-machine-counted-twice.md): a renamed machine held two copies of a group
- [identity-4](identity-4-machines-behind-nat-were-one.md): machines with one address behind NAT were taken for one
- [upgrade-1](upgrade-1-a-replaced-guest-was-let-in.md): the step from release 0.2 let replaced guests in
- [hosts-1](hosts-1-a-healed-node-among-slower-disks.md): a healed node was kept out when every disk had become slower
- [health3-1 to health3-5](health3-tests-on-other-seeds.md): a test's peak was a burst, and three things put off the drop or the verdict of a sick node; health3-5 is open
- [onset-1](onset-1-a-wave-of-drops.md): an overload began with a wave of drops that took every node
- [onset-2](onset-2-the-brake-had-too-little-slack.md): repair's brake had too little slack
- [ci-3](ci-3-a-guest-panicked-as-it-booted.md): a test's guest panicked as it booted
- [room2-1, room2-2, room2-3](room2-1-flaws-in-keeping-room.md): a primary could claim all of a learner's room, a flood outran the quotas, and roomy groups waited for dead monitors
- [final-1, consensus3-2](final-1-a-quota-from-an-earlier-absence.md): a flood spent a quota that was left from an earlier absence
- [again-1](again-1-a-flood-outran-the-leaders-answer.md): a flood outran the quotas unless the leader answered at once
- [node-6, own-7](again-what-the-stricter-brake-costs.md): what the stricter brake costs
- [checker2-1](checker2-1-advice-counted-on-a-stuck-node.md): `ok-to-stop` counted on a node that the leader knew to be stuck
- [checker3-1, checker3-2, checker3-4, ledger-2](checker3-1-procedures-that-were-cut-short.md): a restore, an `init` or a change of key could not be taken up again
- [steps-6, k-22](steps-6-a-stop-was-lost-in-a-reload.md): a stop that came during a reload was lost
- [record-1](record-1-zeroing-tore-a-block.md): a long write-zeroes tore a block at each seam
- [attach-19](attach-19-a-targets-write-held-up-its-source.md): a target's waiting write held up its source's reads
- [fronts-3](fronts-3-a-wait-that-the-test-read-missed.md): an NVMe host got errors from waits that the gateway's test read did not meet
- [leads-23, clients-1b](leads-23-a-reload-forgot-a-held-host.md): reloads gave a limited NVMe host errors
- [steps-1](steps-1-a-reload-let-a-late-write-land.md): a reload let a dead client's write land on its successor's
- [steps-4](steps-4-a-reload-forgot-the-monitors.md): a reload forgot the monitors
- [steps-5](steps-5-a-reload-barred-a-reader.md): a reload disconnected a reader, and barred its own gateway
- [steps-10](steps-10-a-reload-failed-those-who-were-opening.md): a reload failed the clients that were opening a volume
- [snaps-3](snaps-3-a-backup-made-a-reload-drop-guests.md): a reload dropped idle VMs if a backup had many changes open
- [guards-12](guards-12-an-idle-client-blocked-the-control-socket.md): an idle client blocked the control socket
- [leads-25](leads-25-a-snapshot-was-a-writable-vhost-disk.md): a snapshot was a writable disk to a vhost guest
- [disks-5](disks-5-a-courier-ended-its-gateway.md): a gateway with no descriptors left ended when a lane got busy
- [steps-7](steps-7-a-gateway-swept-the-nodes-markers.md): a gateway deleted the markers of the nodes on its machine
- [fronts-4](fronts-4-a-replugged-vhost-disk-was-dropped.md): a vhost disk that was plugged in again on its old socket was dropped
- [record-3](record-3-a-vhost-write-landed-twice.md): after a gateway's crash, a vhost guest's write landed a second time
- [clients1-9](clients1-9-a-refused-discard-was-half-done.md): an NVMe discard that was refused was half done
- [steps-11](steps-11-a-reload-doubted-every-shared-writer.md): behind a proxy, a reload disconnected every writer of a shared volume
- [guards-11](guards-11-lists-of-changes-filled-a-gateway.md): `ballast:changed:` filled a gateway's memory
- [path-1](path-1-block-status-of-a-clone-flooded-the-nodes.md): block status of a clone with scattered writes flooded the nodes
- [leads-20](leads-20-a-limit-froze-a-pausing-qemu.md): pausing a limited vhost guest froze its QEMU
- [reload-1](reload-1-a-starting-vm-was-never-told-its-size.md): a vhost guest that started during a reload hung for ever
- [tools1-4](tools1-4-a-resized-volume-opened-at-its-old-size.md): a client that connected after a resize got the old size
- [snaps-2](snaps-2-deleting-clones-stopped-the-monitors.md): deleting clones of a much-cloned volume stopped the monitors
- [mons-6](mons-6-usage-questions-shut-out-other-commands.md): abandoned `volume usage` questions shut out other commands
- [disks-2](disks-2-a-full-file-system-ended-the-monitors.md): a full file system ended the monitors, so no volume could be deleted
- [leads-19](leads-19-an-import-could-not-be-undone.md): after 4,095 rollbacks, an import that was cut short could not be undone
- [mends2-1](mends2-1-a-rehearsal-looked-like-a-copy.md): the reset of an NVMe source spoilt its migration
- [mends2-3](mends2-3-going-back-dropped-a-backup.md): a reload back to release 0.3 dropped a backup
- [checker3-3](checker3-3-a-policy-for-reads.md): the libvirt hook took an NBD disk whose reads would fail
- [node-6, own-7](node-6-own-7-the-brake-rested-above-the-promise.md): repair's brake rested above the promise; own-7 is narrowed to weak disks near their limit, and stalls
- [own-7](own-7-the-floor-crept-up.md): repair's limit crept up from its floor; weak disks at 60% now keep the promise, and a returning node is clean in 3 s again
- [own-10](own-10-bystanders.md): a boot storm's reads no longer hold up others on its lane; narrowed to its first moments

## What the fixes cost together

Each page gives its own cost. This is `ballast bench --nodes 6 --prefill --peak --duration 15s`, with disks in memory on a quiet machine of 32 cores, three runs of each build in turn.
It shows no loss for small requests.

| | 165251f | af6b611 |
| --- | --- | --- |
| requests a second | 161,750; 163,688; 174,477 | 184,431; 174,849; 175,113 |
| the same for each core | 19,310; 19,274; 19,992 | 20,712; 20,000; 19,806 |
| writes' p99 at that peak, in ms | 12.5; 8.4; 7.0 | 6.9; 6.9; 6.8 |

After the later fixes it was taken again in the same way, for 12 s, with both built without LTO. Peaks are unchanged within the spread of the runs, though the median for small requests is 4% lower.
At a steady rate, p99 is about a fifth higher and the daemons use 3% more processor time. A rebuild has gone from 263 to 81 MiB/s ([why](node-6-own-7-the-brake-rested-above-the-promise.md)). Real disks have still not been measured.

| | 165251f | 83330271 |
| --- | --- | --- |
| small requests a second, at the peak | 177,857; 172,962; 173,131 | 186,287; 166,465; 154,709 |
| requests of 1 MiB a second, with `--peak 4` | 1,485; 1,630; 1,377 | 1,759; 1,422; 1,417 |
| writes' p99 at 20,000 requests a second, in ms | 0.87; 0.87; 0.92 | 1.10; 1.06; 0.91 |
| cores used at that rate | 5.14; 5.11; 5.25 | 5.38; 5.33; 5.33 |

It was taken once more after all but the last few fixes, again for 12 s and without LTO. The median peak is 3% lower, and 4% for each core, which is within the spread of the runs.

| | 165251f | 830c78de |
| --- | --- | --- |
| small requests a second, at the peak | 168,650; 190,044; 177,396 | 175,852; 172,680; 167,537 |
| the same for each core | 19,695; 21,565; 20,357 | 19,912; 19,547; 19,263 |
| writes' p99 at that peak, in ms | 11.3; 7.0; 7.1 | 7.0; 7.1; 7.3 |
| `rebuild-weak-20`: the worst window's p99, against healthy | not run again | 1.60; 1.64; 1.67 |
| and the seconds until it is clean | not run again | 78; 83; 77 |

The fixes of 0.4 were measured with `--nodes 9 --size 64M --duration 8s --warm-up 2s`, four runs of each build in turn, without LTO. The median peak is 3.7% lower, which is below the range of 0.3's runs.
A whole run, with its set-up, takes 0.9 s longer. Which fix costs that has not been traced, and vhost and NVMe were not measured.

| | 62589170 | 9826788d |
| --- | --- | --- |
| small requests a second, at the peak | 180,954; 171,407; 170,856; 180,246 | 171,048; 167,459; 167,209; 172,019 |

These are the costs that an operator is most likely to meet.

| fix | cost |
| --- | --- |
| [keeper-1](keeper-1-a-keeper-can-be-killed.md) | Each read of a migrating vhost guest waits for the pass over its memory: 16.7 s in a migration of 17 s, where it was 0.06 s. |
| [promises-11a](promises-11a-a-reserve-for-two-deaths.md) | Small clusters are full sooner: at 73% with four nodes, 83% with five and 88% with six, unless `keep-room` is off. |
| [own-7](own-7-the-floor-crept-up.md) | A rebuild on weak disks at 60% of their peak takes some 540 s. |
| [streams-1](streams-1-another-base-of-the-same-name.md) | Exporting or importing an increment reads its whole base, unless the export says `--by-name`. |
| [node2-5](node2-5-a-block-without-its-checksum.md) | Checksums are written twice, which takes 0.4% of each disk. |
| [own-2](own-2-a-gateways-evidence.md) | After a whole group has restarted, a silent gateway delays reads of its volumes by up to 10 s. The monitors keep a proof for each group that has been wholly silent, and a read of a shared volume brings one. |
| [clients-2b](clients-2-a-waiting-guest-looked-closed.md) | After a gateway has lost a client, a rollback, a rename or the reuse of that name bars that gateway from it, until the client is known to have ended. |
| [clients-6](clients-6-a-replaced-guest-came-back.md) | A guest must be restarted if another gateway has written to its volume while its own was away. A new client of its gateway may need `volume forget-guests`. |
| [core3-1](core3-1-a-rotten-log-was-believed.md) | Each write of a monitor takes two flushes. |
| [streams-5](streams-5-a-killed-import.md) | The volume of a killed import must be deleted or rolled back before it opens. |
| [core-3](core-3-eio-after-a-rebuild.md) | A read waits for a dead or hung node that may have a block's one good copy, even after its rebuild, until it is declared lost. |
| [verdicts-3](verdicts-3-a-sudden-shortage.md) | Six or more nodes that go silent at once in three or more domains are marked down after 1.0 s, where it was 0.36 s. |
| [own-11](own-11-a-cold-start-crawled.md) | The leading monitor sends every whole map itself, at up to 250 MB a second. |
