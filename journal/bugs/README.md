# Bugs

There is one page for each bug, or for several with one cause: how it showed, what caused it, how it was mended, which test shows it, and what that cost.
This table has every page, with the open ones first. The [known issues](../../docs/known-issues.md) say how to avoid those.
A row names one test, and its page has the others. For an open bug that is the one that shows it, if there is one. Scripts are under `crates/ballast/tests/known_issues`.

| bug | what | state | test | if it is open, what was tried |
| --- | --- | --- | --- | --- |
| [doors-1](doors-1-a-gone-clients-write-holds-a-door-shut.md) | a write of a client that has gone keeps a sharer waiting for ever | mended | seed 7018613, while the draws stay | A write that has failed and sent nothing is not waited for. |
| [k-77, k-78](k-77-a-gateway-far-behind-needs-a-monitor.md) | two waits that are the price of a guard | **open** | `a_gateway_that_reaches_no_monitor_gets_the_map_from_a_node_however_far_behind_it_is` | A signed tree over the map was rejected for its cost. k-78 is the price of the guard against old disks, but for one case that was not tried. |
| [k-80, k-84, k-107](k-80-a-large-fleet-blames-healthy-nodes.md) | latency in a large fleet, under floods and on an overloaded machine | **open** | none by name | One cause of false verdicts is mended. The fleet was not run again, and the drafts for floods were not taken up. |
| [k-99](k-99-older-scripts-gave-no-verdict.md) | some scripts of older bugs gave no verdict | **partly** | none by name | Two scripts were adapted, and the others were not. |
| [X47, X48, X61](X47-late-writes-that-look-rightful.md) | late writes that look rightful | **partly** | `a_host_that_is_allowed_again_brings_no_old_controller_back` | X47 is left, since it is also one program with two connections. |
| [spikes-1](spikes-1-scrubs-keep-meeting-leaves.md) | on disks that stall, every scrub of one seed met a change of the map | **open** | seed 86, while the draws stay | A resting group is settled only once it wakes. |
| [shortfall-1](shortfall-1-healthy-nodes-were-replaced-in-a-rebuild.md) | healthy nodes were sidelined and replaced during a rebuild | mended | `not_in_a_rebuild_on_weak_disks` | |
| [seeds-restore-1](seeds-restore-1-the-checker-forgot-a-stale-second-member.md) | the checker did not know of a restore's stale second member | mended | seed 72500000042, while the draws stay | |
| [users-6](users-6-an-imported-snapshot-had-the-wrong-time.md) | an imported snapshot showed the time of its import | mended | `an_imported_snapshot_has_the_time_of_its_original` | From format 10 on. |
| [mends22-4](mends22-4-a-late-departure-frees-the-next-migrations-target.md) | a late departure freed the next migration's target | mended | `a_late_departure_frees_no_target_of_the_next_migration` | |
| [mends24-1](mends24-1-a-forgotten-idle-sharer-takes-its-successors-departure.md) | a forgotten idle sharer took its successor's departure | mended | `a_departure_frees_no_target_of_an_idle_instance_that_a_restore_forgot` | |
| [mends22-2](mends22-2-reinstate-trusts-a-backups-revocation.md) | `credential reinstate` trusted a backup's revocation | mended | `rescue/reinstate-still-revives-a-superseded-certificate.py` | |
| [mends20-3](mends20-3-a-rightful-sharer-is-taken-for-a-forgotten-one.md) | a rightful sharer is taken for a forgotten one | **open** | `leads/a-plugged-disk-is-taken-for-a-forgotten-sharers.py` | Nothing has been tried. |
| [mends23-1](mends23-1-a-host-that-died-in-a-migration-stalls-the-next.md) | a host that died in a migration stalls the next | **open** | `a_source_whose_end_was_never_reported_stalls_no_later_migration` | The wait stays, since the rule behind it prevents a loss. `status` now names its cause and its cure. |
| [mends24-2](mends24-2-a-restore-misses-a-stranded-sharers-reboot.md) | a restore misses a stranded sharer's reboot | **open** | `a_stranded_target_whose_host_reboots_during_a_restore_stalls_no_migration` | Nothing has been tried. |
| [mends24-3](mends24-3-repair-is-blamed-for-a-slow-disk.md) | repair is blamed for a slow disk | **open** | a script on its page | Nothing has been tried. |
| [fronts5-6](fronts5-6-crashes-in-a-stall-fail-an-nvme-host.md) | a gateway's crashes during a stall fail an NVMe host's writes | **open** | `leads/an-nvme-host-gets-errors-from-crashes-in-a-stall.py` | Nothing has been tried. |
| [fronts5-4](fronts5-4-a-disk-that-is-plugged-back-spoils-an-image.md) | a disk that is plugged back spoils a saved image | **open** | `leads/a-disk-that-is-plugged-back-spoils-a-saved-image.py` | Nothing has been tried. |
| [fronts5-3](fronts5-3-a-slow-cluster-fails-an-nvme-host.md) | a slow cluster fails an NVMe host's writes | **open** | `leads/an-nvme-host-gets-errors-from-a-slow-cluster.py` | Nothing has been tried. |
| [fronts5-2](fronts5-2-a-reboot-loses-a-save.md) | a hypervisor's reboot loses a save that the monitors missed | **open** | `leads/a-reboot-loses-a-save-that-the-monitors-missed.py` | Nothing has been tried. |
| [fronts3-5b, fronts3-5c](fronts3-5b-a-sharers-target-wrote-at-once-under-cinder.md) | a sharer's target wrote at once under Cinder | mended | `field/a-failed-migrations-target-writes-a-multiattach-volume.py` | |
| [k-91, k-92, k-93, k-94, k-95, k-96, k-100](k-91-tests-and-promises-of-03-that-had-been.md) | tests and promises of 0.3 that had been loosened | **partly** | none by name | k-92's tenant cannot tell a right bar from a wrong one, so it stays as it is. |
| [k-52, k-102, k-103, k-109, k-110, k-111, k-112](k-52-leads-of-03-that-needed-no-fix-of.md) | leads of 0.3 that needed no fix of their own | not ours | none by name | k-102 has not been run again. |
| [k-87](k-87-volumes-from-02-can-share-a-serial-number.md) | volumes from 0.2 can share a serial number | **open** | `volumes_of_format_7_whose_names_begin_alike_have_different_serial_numbers` | Nothing has been tried. |
| [mends16-2](mends16-2-a-kept-parent-leaves-a-rebuild-no-room.md) | a kept parent leaves a rebuild no room | **open** | `a_kept_parent_makes_room_for_the_rebuild_that_it_waits_for` | Freeing the parent sooner lost a block, and was undone. |
| [core4-4](core4-4-elections-put-a-rebuild-off.md) | changes of leader put a rebuild off for ever | mended | `the_wait_for_a_rebuild_goes_on_through_elections_and_begins_again_after_a_return` | From format 10 on. |
| [tools5-3](tools5-3-restored-monitors-have-only-revoked-credentials.md) | restored monitors had only revoked credentials | mended | `rescue/restored-monitors-have-only-revoked-credentials.py` | |
| [core5-1](core5-1-a-catch-up-leaves-a-dispute-unsettled.md) | a member that has to catch up never settles a dispute | **open** | `rescue/a-catch-up-leaves-a-dispute-unsettled.py` | Nothing has been tried. |
| [core5-2, core5-3](core5-2-a-read-fails-before-the-kept-parent-is-asked.md) | a read failed though the kept parent had its block | mended | `a_read_waits_until_the_kept_parent_has_been_asked` | |
| [core5-4](core5-4-a-merge-passes-twice-the-baseline.md) | a merge takes bystanders' p99 past twice its baseline | **open** | `busy/a-merge-passes-twice-the-baseline.py` | Nothing has been tried. |
| [mends18-1](mends18-1-a-held-sharers-image-was-restored.md) | a held sharer's image was restored | **partly** | `leads/a-held-sharers-image-is-restored.py` | mends18-1b is left, and nothing was tried for it. |
| [mends20-1, mends20-2](mends20-1-a-sharers-target-waited-for-ever.md) | a sharer's target waited for ever under Cinder | **partly** | `field/a-leftover-record-stalls-a-sharers-next-move.py` | A live move is refused with its cause. Nothing was tried for a cold one. |
| [attach-10](attach-10-after-a-takeover-an-open-volume-needs.md) | after a takeover, an open volume needs the monitors for its first write | **partly** | `attach/an-open-volume-needs-the-monitors-for-its-first-write.py` | A restored domain's case is mended. We saw no safe fix for a takeover. |
| [mons-4](mons-4-two-confirmed-orders-undo-each-other.md) | two confirmed orders undo each other | mended | `leads/racing-orders-of-0.3-undo-each-other-before-finish.py` | It is mended in format 9, and no cluster serves in format 8 any more. |
| [leads-22](leads-22-programs-on-an-nvme-host-get-sigpipe.md) | Programs on an NVMe host get SIGPIPE or EIO if the gateway and its holder are killed together | **open** | `leads/an-nvme-host-gets-errors-when-its-gateways-container-ends.py` | Only a holder outside the gateway's container could help, and that was not built. |
| [ci-10b](ci-10b-linux-crashed-as-it-reconnected.md) | Linux 6.1's NVMe host crashed as it reconnected | **open** | none, since it takes hours to show | It is a fault of Linux. Nothing has been tried. |
| [k-66](k-66-a-node-can-make-passes.md) | a node can make any gateway's passes | **partly** | `a_node_cannot_make_a_gateways_pass` | Nodes now run as a user of their own. Fixes for the shared key were weighed, and none was built. |
| [k-108](k-108-the-units-had-never-run.md) | the units had never run under systemd | **partly** | `scripts/check-package` | The units have run under systemd in a container, but not through a reboot or with libvirt. |
| [k-67](k-67-a-local-user-opens-any-volume.md) | any local user opened every volume through a port on loopback | **partly** | `guards/any-local-user-opens-a-loopback-port.py` | Other local users are refused. libvirt's guests share one user, so they cannot be told apart. |
| [k-68](k-68-an-nvme-host-is-who-it-says.md) | any local user could pose as an NVMe host | **partly** | `on_loopback_too_a_host_must_prove_who_it_is` | Other local users are refused. TLS for NVMe was not built. |
| [k-69](k-69-two-keys-cannot-be-replaced.md) | the keys for passes and for the map cannot be replaced | **open** | `a_new_signing_key_comes_with_a_new_key_for_passes` | Nothing has been tried. |
| [k-70](k-70-a-revocation-left-descendants.md) | a revocation left what had come of the credential | **partly** | `a_revoked_admin_keeps_no_gateways_credential` | A revocation now covers descendants, but for the cases on its page. |
| [k-72](k-72-many-addresses-kept-commands-out.md) | strangers with many addresses kept commands out | **partly** | `many-addresses-keep-commands-out.py` | Known callers are kept a place. A new one cannot be told from a stranger before its handshake. |
| [busy-6](busy-6-a-rebuild-keeps-the-limit-of-the.md) | a rebuild keeps the limit of the busy spell in which it began | **partly** | `busy/a-rebuild-keeps-the-busy-hours-limit.py` | The limit now follows the load. Real runs on crowded cores still gave 2.1 and 3.0 times the baseline. |
| [busy-7](busy-7-a-slow-member-is-kept-for-minutes.md) | a slow member is kept for minutes, and `status` denies it | **open** | `busy/a-slow-member-is-kept-for-minutes.py` | Nothing has been tried. |
| [busy-9, k-79](busy-9-on-a-busy-cluster-repair-sinks-to.md) | on a busy cluster repair sinks to under 0.5 MiB/s | **partly** | `busy/known-a-rebuild-sinks-to-its-floor.py` | Repair has a least share. `big-groups` has had one run, and k-79 stays open. |
| [busy-10](busy-10-own-7-on-real-processes.md) | own-7 on real processes | **open** | `busy/known-own-7-a-rebuild-passes-twice-the-baseline.py` | Six ways to pace repair [were simulated](../least-share.md), and none kept p99 under twice its baseline at 70% of the peak. |
| [k-24](k-24-stalled-volumes-keep-large-requests-out.md) | stalled volumes kept large requests out | **partly** | `the_largest_request_finds_room_however_many_others_have_stalled` | Large requests now go one at a time. Nothing was tried for a second stall. |
| [mends13-3](mends13-3-a-machine-that-had-returned-is-refused.md) | A machine that had returned is refused | **open** | `leads/a-machine-that-returned-is-refused.py` | A fix would let a replaced client write. |
| [mends14-1](mends14-1-an-unstarted-node-strands-a-current-copy.md) | An unstarted node strands a current copy | **open** | `guards/an-unstarted-node-strands-a-current-copy.py` | Nothing has been tried. |
| [k-64, tools2-4, tools2-10](k-64-an-order-was-confirmed-before-a-node-could-prove-it.md) | an order was confirmed before any node could prove it | **partly** | `monitors_cannot_go_back_unnoticed_past_a_setting_that_was_confirmed_with_no_node_up` | Orders wait for receipts. Those that may be needed to start a node cannot. |
| [vouching-1](vouching-1-blank-or-old-nodes-vouched.md) | blank or old nodes vouched for monitors that had gone back | **partly** | `old_monitors_give_nothing_out_though_two_nodes_have_been_stopped_since_that_very_state` | What is left cannot be told from a reboot. |
| [k-81](k-81-a-restore-ends-a-forgotten-attachment.md) | a restore ends an attachment that the backup and the nodes have both missed | **partly** | `a-restore-cuts-a-running-vm-off.py` | The monitors back themselves up long before that. It is left for an older backup. |
| [k-63b](k-63b-two-domains-wrote-one-device-of-the-host.md) | two domains could write one device of the host | **partly** | `leads/two-domains-write-through-one-device-of-the-host.py` | A start is refused. No hook runs when a device is plugged in. |
| [fronts2-4](fronts2-4-a-volume-was-plugged-into-two-domains.md) | two domains wrote one private volume that was plugged into both | **partly** | `leads/two-qemus-write-one-private-volume.py` | It is left only under `trust-loopback` or `trust-bare-names`. |
| [fronts2-5](fronts2-5-a-container-hid-its-clients.md) | a gateway in a container let a replaced VM write | **partly** | `leads/a-gateway-in-a-container-lets-a-replaced-vm-write.py` | It is left only under `trust-loopback` or `trust-bare-names`. |
| [fronts2-6](fronts2-6-a-bitmap-froze-a-migration.md) | a domain cannot migrate if QEMU itself writes on the target | **partly** | `leads/a-bitmap-freezes-a-migration.py` | The guest goes on at its source. To let the write through would give the target the volume too soon. |
| [k-75](k-75-writes-were-held-after-a-keepers-death.md) | a domain's writes were held after its keeper had been killed | **partly** | `a_domain_whose_keeper_was_killed_writes_unaided_though_its_volume_has_been_changed` | The wait remains where a source could outlive its migration. |
| [record-3b](record-3b-an-owed-write-without-its-trail.md) | a vhost guest's owed write can still take effect twice | **partly** | `nor_if_its_guest_migrates_while_its_gateway_is_dead` | The keeper holds a migration. What is left takes a second fault. |
| [k-60](k-60-a-shut-down-source-freed-its-target.md) | a failed migration's target wrote once its source was shut down | **partly** | `an_older_image_is_refused_though_its_file_has_the_time_of_the_last_save` | What is left [cannot be told from rightful use](../source-lets-go.md#a-close-is-no-proof). |
| [k-61b](k-61b-a-paused-client-wrote-beside-its-successor.md) | a paused client wrote beside its successor | mended | `a_paused_client_never_writes_again_once_another_machine_has_even_with_no_monitor` | |
| [k-61](k-61-a-replaced-client-on-tcp.md) | a replaced client on TCP overwrote its successor | mended | `and_a_client_on_the_same_machine_as_its_successor` | |
| [mends15-1](mends15-1-sharers-that-fail-over-replace-each-other.md) | sharers that fail over replace each other | **open** | `leads/sharers-that-fail-over-replace-each-other.py` | A fix would let a replaced client write. |
| [mends15-4](mends15-4-a-lost-backup-still-stops-a-migrated-sharer.md) | a lost reader still stopped a migrated sharer | **partly** | `a_replaced_reader_stops_no_migration_of_an_instance_that_its_gateway_cannot_name` | mends15-4b is left, where a gateway cannot see processes. Nothing was tried for it. |
| [fronts3-9](fronts3-9-a-neighbours-migration-shuts-an-idle-sharer-out.md) | a neighbour's migration shut an idle sharer out | **partly** | `a_confirmed_target_does_not_replace_its_sources_neighbour` | fronts3-9b is left, and nothing was tried for it. |
| [mends18-2](mends18-2-a-forgotten-sharer-was-never-held.md) | a replaced sharer that a restore forgot was never held | mended | `nor_does_it_let_one_write_a_bare_name_on_a_port_unless_it_trusts_loopback` | mends18-2b is left only under a setting. |
| [mends18-4](mends18-4-a-restore-keeps-an-earlier-sharer-held.md) | after a restore, an earlier sharer cannot be confirmed | **open** | `leads/a-restore-keeps-an-earlier-sharer-from-being-confirmed.py` | Nothing has been tried. |
| [guests-8b](guests-8b-a-proxy-hides-a-death.md) | a proxy hides a client's death | **partly** | `record/late-write-through-a-tunnel.py` | `behind-proxy` and attachments prevent it. No default can. |
| [pages-2](pages-2-a-stalled-migration-stalls-reads.md) | a migration that stalls holds up its guest's reads | **open** | `or_stalls` | Its page has the attempts. The wait keeps pages from going stale. |
| [keeper-2](keeper-2-qemu-7-2-loses-its-socket.md) | QEMU 7.2 loses track of its socket if a stopped guest's keeper is killed | **open** | `such_a_guest_needs_no_help_when_its_keeper_is_killed_again` | No gateway can mend this fault of QEMU 7.2. |
| [store-2, node-1, node-2, store-R1](store-2-full-tails.md) | full tails made groups wait for each other for ever | **partly** | `two_survivors_whose_tails_are_full_become_each_other_s_second_copies` | What is left has been reproduced. No fix has been tried. |
| [trust-2, node-12](trust-2-request-ids-had-no-bound.md) | request ids had no bound, and could fail every disk | **partly** | `a_hundred_lanes_can_write_to_one_of_many_groups_on_the_smallest_disks` | The ids are bounded. Nothing was tried for a full group. |
| [recall-1](recall-1-small-disks-forget-at-a-restart.md) | if every disk was small, restarts could have a new backup refused | **partly** | `it_still_speaks_for_the_latest_after_one_deletion_while_its_node_was_stopped` | The map lists its last 1,024 deletions in order. A restore still makes such a disk forget. |
| [stalls-1](stalls-1-one-party-can-change-many-groups.md) | one party's word of a stall can change many groups | **open** | `a_gateway_that_lies_about_its_waits_moves_only_a_few_primaries` | The fix that brought it stays, since the old bug stopped writes. |
| [own-2, recent-2](own-2-a-gateways-evidence.md) | a gateway's evidence stopped only that gateway | **partly** | `the_loss_is_noticed_though_the_gateway_has_forgotten_too` | Gateways keep proofs, and leave them with the monitors. No fix is possible if the gateway's host ends with the members. |
| [own-6](own-6-room-without-the-monitors.md) | the same with the monitors down or far away, or after a power cut | **partly** | `and_though_the_primary_has_restarted_too` | Room is withdrawn without the monitors, unless the primary has restarted too. |
| [promises-11a](promises-11a-a-reserve-for-two-deaths.md) | disks that were full before two nodes died had no room for second copies | **partly** | `no_group_waits_though_the_disks_were_too_full_to_keep_the_reserve` | Room is kept for two deaths, and not for more. |
| [space-3, space-4](space-3-unequal-groups-outgrew-an-absent-node.md) | unequal groups outgrew an absent node while the monitors were down, and as it came back | **partly** | `a_node_can_catch_up_though_one_group_has_nearly_all_of_the_data` | Nodes that are away have shares. Nothing more was tried for space-4. |
| [core1-1](core1-1-a-damaged-member-was-outvoted.md) | one rotten bit on the only honest disk let two old disks win | **partly** | `nor_does_the_loss_of_their_whole_sector` | Replay passes rot in data, and one wrong bit in a header. A lost sector would need a second copy of the journal. |
| [core1-2](core1-2-a-marker-was-not-heeded.md) | a marker that remembered better did not stop a group that had gone back | **partly** | `and_though_it_is_a_backup_that_had_yet_to_hear` | A fix for the rest was tried, and stopped sound groups. |
| [disks-6](disks-6-a-full-file-system-stops-reads-too.md) | a full file system stopped reads too, and `status` then blamed the disks | **partly** | `nodes_that_restart_on_a_full_file_system_answer_reads` | The advice is mended. Nothing was tried for the reads that wait. |
| [core2-4](core2-4-joined-gaps-stopped-a-sound-group.md) | once a gateway was unheard, later power cuts had sound disks called old | **partly** | `so_it_does_however_long_a_lane_is_unheard` | A log of fixed size must join gaps or forget one, which can lose a write. |
| [tools2-6](tools2-6-a-restore-awaits-the-backups-gateways.md) | after a restore, `status` blamed a power cut for a wait | **partly** | `a_restore_waits_for_no_gateway_that_has_closed_the_volume_since_the_backup` | `status` names the cause. The wait stays, since a backup cannot know that the gateway has left. |
| [tools4-4](tools4-4-reinstate-revived-a-superseded-certificate.md) | after a restore, `credential reinstate` revived a superseded certificate | **partly** | `a_gateway_that_was_revoked_since_the_backup_can_be_reinstated` | It is refused now, which leaves tools4-4b: that member needs a new credential. |
| [X8](X8-a-slow-clock-outlasts-a-lease.md) | a slow clock outlasts a lease | **partly** | `a_frozen_machine_reads_nothing_from_its_own_node` | A node on the gateway's own machine has its reads confirmed. A lease for nodes would delay every takeover. |
| [k-85](k-85-a-twin-takes-over.md) | a twin that is left running takes a silent node's place | **open** | `nor_during_a_longer_pause` | Nothing has been tried. |
| [k-88](k-88-mended-pages-are-not-counted.md) | a scrub does not count the pages of checksums that it mends | **open** | `a_scrub_counts_a_page_of_checksums_that_it_mends` | Nothing has been tried. |
| [own-11](own-11-a-cold-start-crawled.md) | a cold start of 1,500 nodes crawled, or never ended | **partly** | `crowded_fleet.py` | A cold start now ends, though slowly. That fleet has not been run on this release. |
| [k-82](k-82-a-flood-was-blamed-for-a-sick-disk.md) | `volume explain` blamed a flood for a disk that was also sick | **partly** | `busy/a-flood-is-blamed-for-a-slow-disk.py` | The slow disk is named, but only in some seconds of a deep flood. |
| [k-83, k-74](k-83-a-mild-slowdown-is-forgotten.md) | mild slowdowns, and two slow members near the peak | **open** | `a_mildly_slow_disk_does_not_pass_for_an_older_model_after_a_restart` | k-74 did not show in twelve simulated runs. The fix for k-83 was not built. |
| [promises-6, k-106](promises-6-a-stutter-put-off-every-cure.md) | a fleet that stuttered put off every cure by half a minute | **partly** | `nor_does_one_that_stops_for_seconds` | Short stutters are mended in part. Breaks of seconds are as before. |
| [verdicts-5](verdicts-5-floods-still-raise-a-warning.md) | deep floods still raise a warning now and then, which no longer blames a node | **partly** | `floods_never_raise_a_warning` | The wait that is left has not been traced. |
| [twins-3](twins-3-some-rebuilds-are-slowed-by-stalls.md) | stalls still slow some rebuilds by more than half | **partly** | `a_rebuild_does_so_on_every_draw` | One cause is mended, and some draws are still slow. |
| [health3-1 to health3-5](health3-tests-on-other-seeds.md) | a test's peak was a burst, and three things put off the drop or the verdict of a sick node | **partly** | `an_overload_of_narrow_links_does_not_begin_with_a_collapse` | A grace took health3-5 from 4 seeds of 32 to one in fifty. |
| [own-7](own-7-the-floor-crept-up.md) | repair's limit crept up from its floor; weak disks at 60% now keep the promise, and a returning node is clean in 3 s again | **partly** | `on_slow_disks_at_four_fifths_of_their_peak` | It is narrowed to weak disks near their limit, and to stalls. One draw [passed for a while, by chance](../late-requests.md#weak-disks-at-four-fifths-of-their-peak). |
| [own-10](own-10-bystanders.md) | a boot storm's reads no longer hold up others on its lane; narrowed to its first moments | **partly** | `bystander.py` | It is narrowed to a storm's first moments, which are not traced. |
| [sides-1, sides-2](sides-1-two-losses-known-only-by-name.md) | two losses that are known only by name | mended | `a_target_whose_volume_is_shared_writes_once_its_source_has_heard_that_or_lost_its_lease` | |
| [k-98](k-98-what-the-seeds-never-play.md) | what the seeds never played | mended | `crates/sim/tests/seeds.rs` | |
| [mends22-1](mends22-1-a-late-departure-freed-a-stranded-sharers-target.md) | a late departure freed a stranded sharer's target | mended | `a_late_departure_frees_no_target_that_may_be_a_stranded_ones` | |
| [mends22-3](mends22-3-a-restart-hides-a-sharer-from-a-confirmation.md) | a restart hid the rightful sharer from a confirmation | mended | `no_confirmation_chooses_between_two_instances_that_restores_forgot` | |
| [mends23-2](mends23-2-a-restore-hides-an-idle-stranded-sharer.md) | a restore hid an idle stranded sharer | mended | `a_restore_does_not_take_an_idle_stranded_target_to_have_gone` | |
| [mends21-1](mends21-1-a-confirmation-freed-the-wrong-sharer.md) | a confirmation freed the wrong sharer | mended | `no_confirmation_chooses_between_two_instances_that_restores_forgot` | |
| [mends20-4](mends20-4-a-second-restore-freed-a-forgotten-sharer.md) | a second restore freed a forgotten sharer | mended | `and_a_second_restore_does_not_free_it` | |
| [mends20-5](mends20-5-a-leftover-reservation-stalled-a-sharer.md) | a leftover reservation stalled a migrated sharer | mended | `field/a-leftover-reservation-stalls-a-migrated-sharer.py` | |
| [ci-8](ci-8-an-export-made-litter-after-clearing-up.md) | an export made litter after it had cleared up | mended | `nothing_is_made_after_the_last_chore` | |
| [ci-9](ci-9-a-common-slowdown-counted-as-proof.md) | a slowdown of every disk counted as proof against a few | mended | `a_node_is_not_slow_for_waiting_behind_its_own_repairs` | |
| [tools5-1](tools5-1-a-namesake-hid-a-daemon.md) | a namesake hid a daemon that had not renewed | mended | `a_certificate_does_not_count_for_a_namesake_of_another_role` | |
| [tools5-2](tools5-2-monitors-of-0.3-ignored-a-role.md) | monitors of 0.3 ignored `--role` | mended | `a-monitor-of-0.4-revokes-every-role.py` | |
| [tools5-4](tools5-4-a-scrub-waited-beside-stalled-groups.md) | `scrub --wait` never ended while a group was stalled | mended | `the_wait_ends_a_minute_after_only_stalled_groups_are_left` | |
| [tools5-5](tools5-5-outdated-monitors-refuse-a-role.md) | outdated monitors refused a revocation that named a role | mended | `rescue/a-role-is-refused-by-outdated-monitors.py` | |
| [ci-10](ci-10-linux-logged-a-stale-opcode.md) | Linux logged a failed read-ahead as a flush, and a test believed it | mended | `a_request_that_found_no_path_is_excused_only_if_it_was_a_read_ahead` | |
| [ci-13](ci-13-nodes-that-were-all-down-never-asked-again.md) | members that the map had all down never asked each other again | mended | `and_survives_a_lost_entry_though_they_had_given_up_on_its_silent_members` | |
| [ci-12](ci-12-repair-was-forgotten-between-its-bursts.md) | `volume explain` forgot repair between its bursts | mended | `repair_is_named_between_its_bursts_but_not_once_it_is_over_or_outweighed` | |
| [C34](C34-restarts-put-scrubs-off.md) | restarts put the weekly scrub off for ever | mended | `a_restart_does_not_put_the_weekly_scrub_off` | |
| [fronts3-2](fronts3-2-cutting-off-both-ends-of-a-migration-let.md) | cutting off both ends of a migration let its target write | mended | `field/cutting-off-both-hosts-lets-a-target-write.py` | |
| [fronts3-3](fronts3-3-a-restore-hid-hosts-from-cinders-driver.md) | a restore hid hosts from Cinder's driver | mended | `field/a-restore-hides-hosts-from-cinder.py` | |
| [fronts3-5](fronts3-5-a-migrations-target-wrote-a-multiattach-volume-at.md) | a migration's target wrote a multiattach volume at once | mended | `field/a-failed-migrations-target-writes-a-multiattach-volume.py` | |
| [fronts3-6](fronts3-6-an-updated-record-left-its-old-host-writing.md) | an updated record left its old host writing | mended | `field/an-updated-record-leaves-its-old-host-writing.py` | |
| [fronts3-10](fronts3-10-a-stopping-gateway-leaves-before-its-domain-has.md) | a stopping gateway left before its domain had departed | mended | `a_domain_that_migrates_is_awaited_until_it_stays_or_its_end_has_been_heard` | |
| [mends15-2, mends15-3](mends15-2-the-driver-went-by-an-evacuations-status.md) | the driver went by an evacuation's status | mended | `field/a-late-deletion-leaves-an-evacuated-instance-writing.py` | |
| [mends17-1, mends17-2](mends17-1-two-fixes-of-cinders-driver-harmed-a-neighbour.md) | two fixes of Cinder's driver harmed a neighbour | mended | `field/a-neighbour-strands-a-migrations-target.py` | |
| [mends16-3](mends16-3-a-restore-frees-a-kept-parent.md) | a restore freed a kept parent | mended | `a_flattening_that_is_made_again_keeps_the_parent_whatever_the_backup_knows` | |
| [core4-1](core4-1-a-snapshots-lost-block-ended-a-wait.md) | a snapshot's lost block ended the wait for a good copy of its overwrite | mended | `a_block_that_is_lost_in_a_snapshot_ends_no_wait_for_the_good_copy_of_its_overwrite` | |
| [core4-2](core4-2-moved-nodes-kept-the-lead-moving.md) | nodes that had moved kept the lead moving, and never served | mended | `nodes_that_wait_to_open_their_disks_move_the_lead_only_if_it_cannot_hear_them` | |
| [a restore's seed](ci-restore-a-simulated-map-outlived-a-restore.md) | a simulated map outlived a restore of the monitors | mended | none by name | |
| [tools3-4](tools3-4-a-removed-nodes-inventory.md) | a restore did not say that an inventory was of a removed node | mended | `the_inventory_of_a_node_that_the_backup_has_removed_is_refused_by_name` | |
| [mends17-3](mends17-3-a-replaced-vms-image-is-restored-onto-a.md) | a replaced VM's image was restored onto a token | mended | `a_save_on_a_token_counts_only_while_that_may_write` | |
| [fronts5-5](fronts5-5-a-former-owner-writes-beside-the-next.md) | a former owner wrote beside the next | **partly** | `leads/a-former-owner-writes-beside-the-next.py` | It is left only under `trust-loopback` or `trust-bare-names`. |
| [fronts5-1](fronts5-1-a-second-domain-took-a-plugged-volume-by-migrating.md) | a second domain took a plugged volume by migrating | mended | `of_two_domains_with_one_plugged_volume_only_the_first_takes_it_along` | |
| [fronts4-1](fronts4-1-an-old-image-on-a-shared-token.md) | an old image was restored onto a shared token, or beneath an overlay | mended | `only_the_latest_of_a_readers_images_fits` | |
| [fronts4-3](fronts4-3-the-hook-read-from-libvirts-pipes.md) | the hook read from libvirt's pipes, and could spoil another domain's saved image | mended | `a_descriptor_that_turns_into_a_pipe_is_not_read` | |
| [fronts4-2](fronts4-2-a-busy-gateway-spoilt-a-saved-image.md) | a busy or reloaded gateway spoilt a saved image | mended | `leads/a-busy-gateway-spoils-a-saved-image.py` | |
| [field-6b](field-6b-older-calls-could-not-add-a-host.md) | Cinder's older calls could not bring a multiattach volume to a second host | mended | `field/an-older-style-detach-cuts-off-the-neighbour.py` | |
| [mends17-4](mends17-4-a-moved-attachment-outdates-a-sound-image.md) | a moved attachment outdated a sound image | mended | `a_new_attachment_outdates_an_image_only_by_its_use` | |
| [mends17-5](mends17-5-an-earlier-sharer-cannot-be-confirmed.md) | an earlier sharer could not be confirmed | mended | `leads/an-earlier-sharer-cannot-be-confirmed.py` | |
| [seeds4-2](seeds4-2-a-source-that-has-written-frees-its-stranded.md) | the simulated operator left a volume shared, so a stranded target wrote | mended | `leads/a-closed-source-does-not-free-its-target.py` | |
| [field-1, leads-9](field-1-a-multiattach-volume-kept-a-forgotten-host.md) | a multiattach volume kept a forgotten host | mended | `known_issues/field/multiattach-keeps-a-forgotten-host.py` | |
| [clients1-4](clients1-4-cinder-kept-a-forgotten-target.md) | Cinder kept a forgotten target | mended | `known_issues/field/a-reset-leaves-a-forgotten-target-able-to-take-the-volume.py` | |
| [clients1-8](clients1-8-a-new-instance-was-taken-for-a-migration.md) | a new instance was taken for a migration | mended | `known_issues/field/a-new-instance-is-taken-for-a-migration.py` | |
| [field-2](field-2-a-retype-turned-encrypted-zeroes-into-noise.md) | a retype turned encrypted zeroes into noise | mended | `known_issues/field/retype-turns-encrypted-zeroes-into-noise.py` | |
| [field-3](field-3-a-leftover-record-defeated-an-evacuation.md) | a leftover record defeated an evacuation | mended | `known_issues/field/a-leftover-record-defeats-an-evacuation.py` | |
| [field-5](field-5-a-forced-detach-did-nothing-and-succeeded.md) | a forced detach did nothing and succeeded | mended | `known_issues/field/forced-detach-leaves-the-host-writing.py` | |
| [field-6](field-6-a-detach-cut-off-the-neighbour.md) | a detach cut off the neighbour | mended | `known_issues/field/a-repeated-detach-cuts-off-the-neighbour.py` | |
| [field-7](field-7-migrating-back-reused-a-doomed-attachment.md) | migrating back reused a doomed attachment | mended | `known_issues/field/migrating-back-reuses-a-doomed-attachment.py` | |
| [field-8](field-8-a-failed-extension-spoilt-clones-and-reverts.md) | a failed extension spoilt clones and reverts | mended | `known_issues/field/a-failed-extend-spoils-clones-and-reverts.py` | |
| [leads-16, field-9](leads-16-some-tar-archives-were-imported-as-disks.md) | some tar archives were imported as disks | mended | `guests/containers.rs` | |
| [steps-8, k-49](steps-8-init-destroyed-a-signing-key.md) | init destroyed a signing key | mended | `nor_where_only_a_monitor_s_folder_is_left` | |
| [guards-8](guards-8-renew-replaced-another-clusters-credential.md) | renew replaced another cluster's credential | mended | `known_issues/guards/renew-overwrites-another-clusters-credential.py` | |
| [tools1-2](tools1-2-a-list-of-changes-mixed-two-bases.md) | a list of changes mixed two bases | mended | `known_issues/rescue/an-increment-mixes-two-bases.py` | |
| [mends3-8](mends3-8-a-join-destroyed-another-programs-key.md) | a join destroyed another program's key | mended | `a_join_replaces_no_key_that_has_its_name` | |
| [mends3-3, mends3-4](mends3-3-the-wrong-record-was-taken-to-leave.md) | the wrong record was taken to leave | mended | `deleting-a-newer-record-cuts-off-its-instance.py` | |
| [mends6-2](mends6-2-a-replaced-sharers-image-is-restored.md) | a replaced sharer's image was restored | mended | `on_a_shared_volume_only_the_save_of_a_domains_latest_instance_counts` | |
| [mends6-3](mends6-3-one-read-during-a-domains-start-lets.md) | one read during a domain's start let strangers write | mended | `a_tool_that_connects_while_a_domain_starts_lets_nobody_write` | |
| [mends6-4](mends6-4-a-confirmation-outlasts-a-write-or-a.md) | a confirmation outlasted a write or a start | mended | `a_confirmation_outlasts_a_write_only_for_a_guest_that_expects_it` | |
| [mends6-5](mends6-5-a-domain-that-started-under-03-keeps.md) | a domain that started under 0.3 kept no stranger out | mended | `attach/a-domain-started-under-0.3-keeps-no-stranger-out.py` | |
| [mends3-5](mends3-5-a-neighbours-leftover-record-defeats-an-evacuation.md) | a neighbour's leftover record defeated an evacuation | mended | `field/a-neighbours-leftover-record-defeats-an-evacuation.py` | |
| [mends11-2](mends11-2-a-client-from-before-the-upgrade.md) | a TCP client from before `upgrade finish` stays anonymous | mended | `a-vm-on-tcp-from-0.3-overwrites-its-successor.py` | |
| [mends5-5](mends5-5-a-flattening-ends-while-a-salvage-is.md) | a flattening ends while a salvage is due, and the clone reads zeroes | mended | `a_flattening_does_not_end_while_a_group_has_no_current_copy` | |
| [tools1-7](tools1-7-sound-images-from-ceph-are-refused.md) | sound images from Ceph are refused | mended | `an-image-shrinks-and-grows-between-snapshots.py` | |
| [mons-5](mons-5-a-monitor-whose-disk-is-known-to.md) | a monitor whose disk is known to hang counts as a voter | mended | `a_monitor_whose_disk_hangs_does_not_count` | |
| [rescue-16](rescue-16-maintenance-begin-calls-two-monitors-hosts-safe.md) | `maintenance begin` calls two monitors' hosts safe to stop together | mended | `rescue/maintenance-forgets-monitors-in-maintenance.py` | |
| [rescue-19](rescue-19-drain-wait-says-drained-and-safe-to.md) | `drain --wait` says "Drained, and safe to remove" after an `undrain` | mended | `rescue/drain-calls-a-full-node-safe-to-remove.py` | |
| [rescue-18](rescue-18-a-refused-node-remove-a-b-has.md) | a refused `node remove A B` has removed and revoked A, and does not say so | mended | `rescue/refused-remove-removes-some.py` | |
| [steps-9](steps-9-up-forgets-a-node-that-was-added.md) | `up` forgets a node that was added while it waited | mended | `steps/up-forgets-a-node-that-was-added.py` | |
| [field-10](field-10-nbd-does-not-list-the-context-of.md) | NBD did not list the context of changes | mended | `field/nbd-does-not-list-the-context-of-changes.py` | |
| [leads-28, daily-8](leads-28-volume-export-that-gets-sigint-leaves-its.md) | `volume export` that gets SIGINT leaves its snapshot, and says nothing | mended | `an-interrupted-export-leaves-its-snapshot.py` | |
| [mons-8](mons-8-a-refused-create-count-or-clone-count.md) | a refused `create --count` or `clone --count` has made 1,000 volumes | mended | `mons/refused-commands-are-half-done.py` | |
| [daily-4](daily-4-df-says-that-a-loss-fits-which.md) | `df` says that a loss fits which does not | mended | `df-says-that-a-loss-fits-which-does-not.py` | |
| [daily-5](daily-5-health-says-failing-when-data-begins-to.md) | `health` says "Failing" when data begins to move | mended | `a_group_that_leaves_have_held_up_for_a_second_is_shown_as_stalled` | |
| [daily-6](daily-6-maintenance-of-a-monitors-host-fires-an.md) | maintenance of a monitor's host fires an alert | mended | `maintenance-of-a-monitors-host-fires-an-alert.py` | |
| [daily-7](daily-7-events-forgets-a-retired-host.md) | `events` forgets a retired host | mended | `events-forget-a-retired-host.py` | |
| [tools1-3](tools1-3-replacing-a-monitor-revokes-the-gateway-of.md) | replacing a monitor revokes the gateway of the same name | mended | `a_name_that_two_roles_have_is_revoked_only_in_the_role_that_is_given` | |
| [guards-4](guards-4-the-old-key-outlives-its-replacement.md) | the old key outlives its replacement | mended | `old-key-outlives-its-replacement.py` | |
| [guards-2](guards-2-an-old-admin-gets-the-new-key.md) | an old admin gets the new key to sign | mended | `old-admin-gets-the-new-key-to-sign.py` | |
| [guards-3](guards-3-an-old-admins-token-outlives-the-replacement.md) | an old admin's token outlives the replacement | mended | `old-admins-token-outlives-the-replacement.py` | |
| [guards-5](guards-5-a-revoked-admins-token-admits-a-gateway.md) | a revoked admin's token admits a gateway | mended | `any_revocation_of_an_admin_ends_the_tokens` | |
| [guards-6](guards-6-reinstate-revives-the-wrong-certificate.md) | `reinstate` revives the wrong certificate | mended | `reinstating_revives_no_certificate_that_has_gone_astray` | |
| [guards-7](guards-7-slow-connections-keep-daemons-out-of-the.md) | slow connections keep daemons out of the monitors | mended | `slow-connections-keep-daemons-out.py` | |
| [guards-10](guards-10-a-backup-ends-up-as-another-users.md) | a backup ends up as another user's | mended | `backup-belongs-to-another-user.py` | |
| [guards-1, mons-1](guards-1-replacing-the-signing-key-revokes-the-clusters.md) | replacing the signing key revokes the cluster's own daemons | mended | `a_daemon_that_dies_as_it_moves_to_the_new_key_is_not_taken_for_a_thief` | |
| [guards-9](guards-9-another-clusters-key-crashes-the-monitors.md) | another cluster's key crashes the monitors | mended | `a_file_is_used_only_within_one_step_of_the_monitors_credential` | |
| [mons-2](mons-2-a-removal-and-a-revocation-that-come.md) | a removal and a revocation that come together end the quorum for good | mended | `of_a_removal_and_a_revocation_that_come_together_one_is_refused` | |
| [guards-13](guards-13-a-slow-clock-stops-recover-admin.md) | a slow clock stops `recover-admin` | mended | `slow-clock-stops-recover-admin.py` | |
| [guards-14](guards-14-a-revoked-new-node-is-told-that.md) | a revoked new node is told that it was removed | mended | `revoked-new-node-is-told-it-was-removed.py` | |
| [k-71](k-71-a-revoked-admin-could-declare-a-monitor-lost.md) | a revoked admin could have a monitor declared lost | mended | `a_revoked_admin_cannot_have_monitors_that_missed_the_revocation_give_up_the_others` | |
| [k-105](k-105-nodes-could-keep-gateways-from-the-map.md) | three nodes could keep every gateway from its map | mended | `nodes_that_keep_asking_leave_gateways_a_quarter_of_the_turns` | |
| [mends7-2](mends7-2-a-stale-first-monitor-undid-finish.md) | a stale first monitor undid `finish` | mended | `a-stale-first-monitor-undoes-finish.py` | |
| [mends10-2](mends10-2-a-restore-locked-out-a-renewed-person.md) | a restore locked out a person who had renewed | mended | `a-restore-locks-out-a-renewed-person.py` | |
| [mends10-3](mends10-3-a-second-restore-undid-a-revocation.md) | a second restore undid a person's revocation | mended | `a-second-restore-undoes-a-persons-revocation.py` | |
| [mons-3](mons-3-one-credential-issue-is-carried-out-three.md) | one `credential issue` is carried out three times, and `reinstate` then revives the wrong certificate | mended | `copies_of_a_request_for_a_certificate_make_one` | |
| [busy-1](busy-1-a-group-on-one-copy-keeps-changing.md) | a group on one copy keeps changing its substitute, and those that were given up go on copying | mended | `a_group_on_one_copy_keeps_its_substitute_though_either_end_lags` | |
| [busy-2](busy-2-skewed-load-or-one-hot-chunk-gets.md) | skewed load, or one hot chunk, got healthy nodes sidelined | mended | `an_operation_that_is_overtaken_was_not_alone` | |
| [busy-3](busy-3-with-one-node-dead-short-lags-set.md) | with one node dead, short lags set off needless rescues | mended | `but_not_while_that_member_takes_its_writes` | |
| [busy-4](busy-4-the-third-copy-delays-the-second.md) | the third copy delays the second | mended | `its_new_homes_wait_until_it_has_a_second_copy` | |
| [busy-5](busy-5-the-repair-of-a-last-copy-swamps.md) | the repair of a last copy swamps other tenants | mended | `a_rebuild_does_not_hurry_a_checkpoint_that_is_behind` | |
| [busy-8](busy-8-a-slow-disk-hides-behind-floods.md) | a slow disk hid behind floods | mended | `a_slow_disk_does_not_hide_behind_floods` | |
| [busy-11](busy-11-a-rebuild-put-checkpoints-off.md) | a rebuild put checkpoints off, ran away, and filled the journals | mended | `a_rebuild_neither_puts_checkpoints_off_nor_makes_them_press_the_disk` | |
| [daily-1](daily-1-one-dead-host-or-rack-of-three.md) | one dead host or rack of three gives ENOSPC on disks that are mostly empty | mended | `a_dead_hosts_disks_are_not_rebuilt_onto_each_other` | |
| [mends8-1](mends8-1-rebuilt-data-counted-twice.md) | data that had been rebuilt counted twice, and held up the next rebuild | mended | `data_that_has_been_rebuilt_does_not_count_twice` | |
| [daily-2](daily-2-a-dead-hosts-rebuild-fills-the-cluster.md) | a dead host's rebuild fills the cluster, though `health` said that it would be held back | mended | `a_dead_host_is_rebuilt_only_if_all_of_it_fits` | |
| [mends4-2](mends4-2-a-retried-migration-under-cinder-never-wrote.md) | a retried migration under Cinder never wrote | mended | `known_issues/leads/a-retried-cinder-migration-never-writes.py` | |
| [ci-6](ci-6-a-scenario-took-every-epoch-for-a-lag.md) | a scenario took every epoch for a lag | mended | the scenario itself | |
| [upgrade-lanes](upgrade-lanes-an-upgraded-gateway-was-called-old.md) | An upgraded gateway was called old | mended | `this_build_opens_what_every_release_wrote` | |
| [reports-1](reports-1-a-report-could-overwrite-a-key.md) | A report could overwrite a key | mended | `a_report_replaces_no_key_or_disk` | |
| [tools2-2](tools2-2-a-restore-let-a-replaced-vm-in.md) | A restore let a replaced VM in | mended | `a-restore-lets-a-replaced-process-in.py` | |
| [tools2-3](tools2-3-a-restore-gave-a-reader-another-snapshot.md) | A restore gave a reader another snapshot | mended | `a-restore-gives-a-reader-another-snapshot.py` | |
| [tools2-5](tools2-5-an-outdated-backup-was-never-overtaken.md) | An outdated backup was never overtaken | mended | `an-outdated-backup-is-never-overtaken.py` | |
| [tools2-7](tools2-7-a-restore-ended-running-domains-attachments.md) | A restore ended running domains' attachments | mended | `a-restore-ends-a-running-domains-attachment.py` | |
| [tools2-8](tools2-8-a-restore-lifted-the-bars-of-the-step-from-0-2.md) | A restore lifted the bars of the step from 0.2 | mended | `a-restore-from-0.2-lifts-the-bars-of-the-step.py` | |
| [tools2-9](tools2-9-a-disk-held-records-of-format-9-while-it-said-8.md) | A disk held records of format 9 while it said 8 | mended | `a_disk_says_that_it_has_a_new_format_before_it_holds_any_record_of_that` | |
| [k-90](k-90-a-failing-scenario-was-taken-off-two-promises.md) | A failing scenario was taken off two promises | mended | `scripts/check-promises` | |
| [mends7-1](mends7-1-a-restore-let-a-replaced-sharer-in.md) | A restore let a replaced sharer in | mended | `a-restore-lets-a-replaced-sharer-in.py` | |
| [mends7-4](mends7-4-a-restore-let-a-replaced-nvme-host-in.md) | A restore let a replaced NVMe host in | mended | `a-restore-lets-a-replaced-nvme-host-in.py` | |
| [mends7-5](mends7-5-a-restore-barred-all-sharers-from-0-2.md) | A restore barred all sharers from 0.2 | mended | `a-restore-from-0.2-bars-all-sharers.py` | |
| [mends7-3](mends7-3-an-export-mishandled-signals.md) | An export mishandled signals | mended | `an-export-mishandles-signals.py` | |
| [mends10-1](mends10-1-a-second-restore-let-a-replaced-sharer-in.md) | A second restore let a replaced sharer in | mended | `a-second-restore-lets-a-replaced-sharer-in.py` | |
| [ci-7](ci-7-two-set-ups-relied-on-what-had-been-mended.md) | Two set-ups relied on what had been mended | mended | `a_guest_on_vhost_user_blk_migrates_live_to_an_attachment` | |
| [mends13-1](mends13-1-a-reading-guest-hid-a-copy.md) | A reading guest hid a copy | mended | `a-reading-guest-hides-a-copy.py` | |
| [mends13-2](mends13-2-a-lost-reader-stops-a-migrated-sharer.md) | A lost reader stops a migrated sharer | mended | `a-lost-backup-stops-a-migrated-sharer.py` | |
| [mends13-4](mends13-4-a-refused-forced-deletion-ends-an-attachment.md) | A refused forced deletion ends an attachment | mended | `a-delete-refused-for-a-neighbour-ends-the-attachment.py` | |
| [ci-1](ci-1-records-shared-their-markers.md) | two tests of recorded disks convicted each other's | mended | `this_build_opens_its_own_record` | |
| [store-1, copies-1a, copies-1b, copies-1c](store-1-equal-crcs.md) | equal CRCs were taken for equal bytes | mended | `a_returning_node_copies_only_what_changed` | |
| [operator-1, layers-2, operator-17](operator-1-data-went-through-the-wrong-gateway.md) | `import`, `export` and `bench` used volumes that they had not been pointed at | mended | `no_data_goes_through_another_clusters_gateway` | |
| [layers-6](layers-6-a-stream-that-shrank-its-volume.md) | an export wrote a stream that no import could take | mended | `a_stream_that_would_shrink_its_volume_is_not_written_and_the_advice_works` | |
| [reader-1, reader-2](reader-1-imports-met-each-other.md) | two imports mixed their streams, and one that had hung undid its successor | mended | `of_two_imports_that_begin_together_only_one_has_the_volume` | |
| [streams-1, streams-4](streams-1-another-base-of-the-same-name.md) | an increment was applied to any snapshot of the right name | mended | `an_increment_is_refused_by_another_base_of_the_same_name` | |
| [streams-6](streams-6-containers-were-taken-for-disks.md) | `import --raw` took compressed files, archives and hypervisors' images for disks | mended | `a_disk_in_a_container_is_refused_with_advice_from_a_file_or_a_pipe` | |
| [streams-2, streams-3](streams-2-an-import-had-company.md) | a guest wrote into an import, and an import that had waited deleted its successor | mended | `no_guest_opens_a_volume_while_an_import_writes_to_it` | |
| [marks-2](marks-2-a-restore-forgot-an-imports-base.md) | after a restore of the monitors, a volume with an unfinished increment had no snapshot to go back to | mended | `an_unfinished_increment_can_be_undone_though_the_backup_is_older_than_its_base` | |
| [streams-5, recent-1](streams-5-a-killed-import.md) | a guest could open the volume of an import that was killed, or had yet to reach its gateway | mended | `nor_one_that_a_killed_import_has_left_half_written` | |
| [reader-3](reader-3-cinder-cut-off-a-host-that-was-arriving.md) | one instance's detachment cut its host off from the next | mended | `packaging/cinder/tests/life.py` | |
| [operator-18, operator-16](operator-18-up-took-over-a-directory.md) | `up` spoilt the directory of a deployed cluster, and of an older one | mended | `the_directory_of_a_deployed_cluster_is_not_taken_over` | |
| [tools-1](tools-1-a-backup-replaced-any-file.md) | `monitor backup` replaced any file that was not a backup | mended | `a_backup_or_a_credential_replaces_no_file_of_another_kind` | |
| [tools-2](tools-2-another-clusters-backup.md) | another cluster's backup was restored | mended | `a_backup_of_another_cluster_is_not_restored` | |
| [tools-3](tools-3-inventories-that-were-out-of-date.md) | a restore believed inventories that were older than their disks | mended | `monitors_that_are_restored_from_outdated_inventories_stop_and_nothing_is_lost` | |
| [tools-4](tools-4-a-restart-reordered-the-salvage.md) | after a restart, `status` advised salvaging the wrong disk | mended | `restarts_change_no_disks_place_in_the_list` | |
| [tools-5](tools-5-the-best-disk-could-not-be-salvaged.md) | a member that was dropped for its old disk could not be salvaged | mended | `a_member_that_was_dropped_for_its_old_disk_is_salvaged_on_its_current_one` | |
| [tools-6](tools-6-one-group-prevented-a-restore.md) | one lost group prevented any restore | mended | `a_group_that_has_lost_every_copy_costs_a_restore_only_that_group` | |
| [tools-8](tools-8-a-restore-passed-over-the-best-disk.md) | a restore passed over the only disk that had the last writes | mended | `a_restore_does_not_go_on_from_a_copy_that_an_old_disk_shows_to_be_behind` | |
| [tools-7](tools-7-a-restore-that-was-given-up.md) | a restore that had been given up could later replace the true state | mended | that of tools-3 | |
| [restores-1, restores-2](restores-1-a-salvage-after-a-restore.md) | after a restore, a salvage took the wrong copies | mended | `a_salvage_leaves_the_groups_of_which_another_node_has_more` | |
| [rescue-1](rescue-1-a-restore-from-a-fork.md) | a restore from `backup --outdated` missed changes, and gave a volume another's bytes | mended | `old_monitors_that_hear_only_a_node_as_old_give_nothing_out_whoever_leads` | |
| [rescue-2](rescue-2-a-gateway-kept-a-forgotten-history.md) | a gateway went on with a history that had been given up | mended | `sim/tests/protocol/vouching.rs` | |
| [rescue-3](rescue-3-a-restore-panicked-without-a-dead-node.md) | `restore --forget-missing` panicked if the missing node was on leave | mended | `a_node_that_was_on_leave_in_the_backup_can_be_forgotten` | |
| [rescue-9](rescue-9-a-fork-replaced-the-true-backup.md) | `monitor backup` replaced a true backup with one of a fork | mended | `a_backup_replaces_only_one_that_it_follows_from` | |
| [leads-17, monitor2-4](leads-17-one-blank-node-made-fresh-monitors-sure.md) | monitors that had been installed afresh said that there were no volumes | mended | `one_blank_node_does_not_make_fresh_monitors_speak_of_volumes` | |
| [snaps-4](snaps-4-a-refused-rollback-was-carried-out.md) | a rollback that had been refused was carried out | mended | `no_late_copy_of_a_refused_order_is_obeyed_by_any_leader` | |
| [snaps-5](snaps-5-a-failed-snapshot-was-taken-later.md) | a snapshot blamed a sound quorum, and was taken after it had failed | mended | `snapshots_that_wait_behind_each_other_all_fail_in_time_and_none_is_taken_later` | |
| [mons-9](mons-9-a-failed-deletion-was-carried-out.md) | `volume delete` failed with "no quorum", and the volume was deleted 2 s later | mended | `an_order_outlasts_a_change_of_leader_or_says_that_its_outcome_is_unknown` | |
| [leads-14, k-64](leads-14-a-restore-undid-a-confirmed-rollback.md) | a restore undid a rollback that had been confirmed while no node was up | mended | `a_deletion_is_confirmed_only_once_a_node_has_heard_of_it` | |
| [rescue-4](rescue-4-a-restore-let-a-replaced-vm-in.md) | after a restore, a replaced VM was let back in | mended | `a_bar_that_came_of_a_doubt_outlasts_the_next_restore` | |
| [leads-12](leads-12-a-lost-volumes-vm-wrote-to-its-namesake.md) | the VM of a volume that a restore had lost wrote to a new one of that name | mended | `no_client_of_a_lost_volume_gets_into_its_namesake` | |
| [rescue-7](rescue-7-a-restore-undid-unshare.md) | a restore undid `unshare`, `share` and `trust-disks off` | mended | `a_restore_gives_back_no_right_that_was_taken_away` | |
| [guards-15](guards-15-a-restore-undid-revocations.md) | a restore made revoked credentials good again | mended | `a_restore_gives_back_no_right_that_was_taken_away` | |
| [rescue-15](rescue-15-a-restore-revived-a-refused-target.md) | a restore revived a migration's target that had been refused | mended | `a_target_that_was_refused_inherits_nothing_after_a_restore` | |
| [rescue-17](rescue-17-a-renamed-volumes-attachment-was-stranded.md) | a renamed volume's attachment never worked after a restore | mended | `a_volume_that_gets_its_lost_name_back_keeps_its_doubt_and_its_attachment` | |
| [attach-16](attach-16-a-restore-shut-an-nvme-host-out.md) | after a restore, an NVMe host was refused its own attachment | mended | `an_nvme_host_keeps_an_attachment_that_is_later_than_the_backup` | |
| [rescue-6, k-1](rescue-6-work-went-on-across-a-salvage.md) | a flattening or an import that spanned a salvage succeeded with holes | mended | `a_salvage_begins_each_flattening_again_and_fails_each_import` | |
| [rescue-11, k-48](rescue-11-a-salvage-passed-over-an-absent-node.md) | a salvage passed over the best node while that was down | mended | `a_better_copy_that_is_away_is_waited_for_until_it_is_declared_lost` | |
| [rescue-14](rescue-14-returned-holders-could-not-be-salvaged.md) | real holders that returned after `--give-up-lost-groups` could not be salvaged | mended | `holders_are_ranked_by_what_they_have_though_the_best_is_no_member` | |
| [core1-4](core1-4-status-listed-an-older-disk-first.md) | `status` advised salvaging an older disk than another that it listed | mended | `holders_are_ranked_by_what_they_have_though_the_best_is_no_member` | |
| [rescue-10](rescue-10-one-old-disk-was-enough-with-trust-disks.md) | with `trust-disks`, one old disk made the monitors forget a confirmed order | mended | `one_old_disk_loses_no_order_though_the_disks_are_trusted` | |
| [tools1-1](tools1-1-removed-monitors-answered-commands.md) | monitors that a restore had removed confirmed orders | mended | `old_monitors_that_hear_only_a_node_as_old_give_nothing_out_whoever_leads` | |
| [tools1-5, tools1-6](tools1-5-a-restore-did-not-know-later-nodes.md) | after a restore, `node remove` revoked nothing, and a running node had "never started" | mended | `a_node_that_has_joined_again_since_the_backup_is_on_record_with_its_certificate` | |
| [mends1-4](mends1-4-a-reload-blamed-the-quorum.md) | a reload was refused for want of a quorum that was there | mended | none by name | |
| [mends5-1 to mends5-4](mends5-1-flaws-in-the-ranking.md) | four flaws in the new ranking of old copies | mended | `state/restore/tests/salvage.rs` | |
| [mends5-3](mends5-3-an-older-image-was-listed-first.md) | after a restore an older image was listed first, and a salvage took groups of which another node had more | mended | `a_disk_that_is_put_back_after_a_restore_comes_first_only_if_it_has_a_later_write` | |
| [tools2-1](tools2-1-a-restore-served-a-dropped-copy.md) | a restore served a copy that its own backup knew to be stale | mended | `a_copy_that_the_backup_knows_to_have_been_dropped_waits_for_a_salvage` | |
| [core2-2](core2-2-a-new-leader-got-no-proofs.md) | a gateway that restarted under a new leader left no proof with the monitors | mended | `a_gateway_that_restarts_leaves_its_proofs_with_a_leader_that_no_node_has_vouched_for` | |
| [vouching-2](vouching-2-a-step-hid-a-forgotten-history.md) | one step of the map hid a gateway's forgotten history | mended | `a_leader_that_a_node_has_stopped_goes_on_once_that_is_revoked` | |
| [mends8-2](mends8-2-a-salvage-passed-over-later-zeroes.md) | a salvage took groups in which another node had later zeroes | mended | `a_salvage_leaves_a_group_in_which_another_node_has_later_zeroes` | |
| [mends10-4](mends10-4-later-nodes-had-dropped-a-copy.md) | a restore served a copy that later nodes had dropped | mended | `even_if_those_two_have_joined_since_the_backup` | |
| [mends5-1b](mends5-1b-an-empty-interval-outranked-a-write.md) | a salvage of the current disk lost its last write | mended | `status-lists-the-current-disk-last.py` | |
| [restores-3](restores-3-a-node-served-under-a-wrong-restore.md) | a node that had served under an outdated restore stopped the true state | mended | `the_true_state_can_be_put_back_though_a_node_has_reached_an_outdated_restore` | |
| [restores-4](restores-4-a-half-built-copy-was-salvaged.md) | `status` advised salvaging a copy that had hardly been rebuilt | mended | `a_node_that_was_being_rebuilt_is_listed_after_the_members_when_all_go_back` | |
| [marks-3](marks-3-a-restore-revived-void-proofs.md) | a restore made void proofs good again, and healthy groups stopped | mended | `writes_that_were_given_up_since_the_backup_stay_so` | |
| [salvage-1 to salvage-6](salvage-1-the-list-was-still-wrong.md) | in six more cases `status` listed a worse disk first | mended | `a_disk_that_was_blank_when_its_node_last_started_can_be_put_back` | |
| [a volume copied onto itself](migration-copied-a-volume-onto-itself.md) | `--copy-storage-all` put old blocks back | mended | `guests/libvirt_migration.rs` | |
| [an earlier target](an-earlier-target-took-its-volume-back.md) | a guest that had migrated twice could lose its volume to its old self | mended | `a_target_that_passed_its_guest_on_without_writing_is_ended_by_its_departure` | |
| [saved-1](saved-1-stale-memory-was-restored.md) | a failed boot, or a save on another hypervisor, let an old image be restored | mended | `a_boot_that_fails_lets_in_no_image_that_was_out_of_date` | |
| [overlooked disks](the-hook-overlooked-disks.md) | libvirt's hook passed over disks that it did not recognise | mended | `a_disk_is_attached_however_its_address_is_spelt` | |
| [serial numbers](serial-numbers.md) | two disks of one guest had the same serial number | mended | `guests/serials.rs` | |
| [awaited-1 to awaited-6](awaited-1-flaws-in-awaiting-guests.md) | flaws in awaiting and in shutting out guests | mended | `a_domain_on_a_silent_gateway_keeps_its_volume_from_a_look_and_from_a_write` | |
| [recent-3](recent-3-a-layer-that-was-only-in-a-tail.md) | an inventory missed a layer that was only in a log's tail | mended | `an_inventory_knows_the_layer_of_a_write_that_was_acknowledged_just_before_a_crash` | |
| [store-4](store-4-the-sweeps-mark.md) | the sweep's mark outgrew its limit, and how long every other counter lasts | mended | `a_disk_opens_however_far_the_sweep_has_come` | |
| [store-7](store-7-a-fold-after-damage.md) | after damage to the image, a fold destroyed verified blocks | mended | `a_copy_that_was_verified_after_damage_to_the_image_stays_whole` | |
| [store-8](store-8-one-bad-sector-in-each-root.md) | one unreadable sector in each root block cost the disk | mended | `one_readable_sector_of_the_roots_is_enough` | |
| [store-R3](store-R3-the-page-cache.md) | a restart after a failed write trusted the page cache | mended | `opening_a_disk_drops_what_the_kernel_has_cached_of_it` | |
| [promises-11c](promises-11c-a-lingering-lock.md) | a daemon that restarted at once had no marker | mended | `a_marker_is_found_though_its_last_holder_lingers` | |
| [guests-4, guests-5a, guests-5b](guests-4-faults-in-guest-memory.md) | a guest's memory gave wrong answers, or killed the gateway | mended | `crates/vhost/tests/memory.rs` | |
| [vms-1](vms-1-owed-requests-did-not-migrate.md) | a migration away from a dead gateway lost some requests and repeated others | mended | `the_target_does_exactly_what_a_dead_gateway_left_undone` | |
| [vms-2](vms-2-dirty-pages-were-lost.md) | a gateway that restarted during a migration left the guest with stale pages | mended | `a_gateway_that_starts_during_a_migration_has_every_page_sent_again` | |
| [trust-1](trust-1-a-node-could-forge-the-map.md) | any node's credential could forge the map | mended | `a_node_cannot_forge_a_step_of_the_map` | |
| [trust-3, trust-5](trust-3-any-node-could-read-any-group.md) | messages were not checked against their senders | mended | `a_node_cannot_read_a_group_that_is_not_its_own` | |
| [trust-6, own-5](trust-6-a-pass-altered-snapshots.md) | a pass could alter snapshots, and so other tenants' clones | mended | `a_grant_with_a_view_has_no_pass_for_the_bottom_layer` | |
| [own-5](own-5-old-passes-stayed-good.md) | a pass stayed good when its gateway could no longer have opened the volume | mended | `a_snapshot_s_pass_ends_with_its_grant_too` | |
| [own-3, own-5](own-5-liars-stopped-the-monitors.md) | one honest node could not stop old monitors, and two liars could stop good ones | mended | `one_node_that_proves_a_later_map_stops_them_though_all_the_others_agree_with_them` | |
| [own-3, monitor3-2](own-3-each-epoch-has-a-stamp.md) | old monitors still went unnoticed in three ways, and a bare claim stopped new ones | mended | `a_forgotten_epoch_is_known_as_such_though_the_same_leader_goes_on` | |
| [operator-2, operator-7, operator-8, operator-10, store-3](operator-7-disks-were-taken-by-name.md) | disks were formatted, written to or given away on the strength of their names | mended | `no_drive_that_is_reached_over_a_network_is_found` | |
| [operator2-1, operator2-2](operator2-1-a-new-zeroed-device.md) | a node of `up` refused a new zeroed device, and a fast clock's credential beat the operator's | mended | `a_node_of_up_rejoins_unbidden_on_a_new_device_of_zeroes_and_on_no_other` | |
| [operator-19, operator-20](operator-19-join-could-not-be-repeated.md) | a repeated `join` believed its own files, or had lost its key | mended | `a_removed_nodes_disk_joins_again_only_by_force` | |
| [guests-1, guests-2, guests-13d](guests-1-2-a-reload-lost-hold-of-its-volumes.md) | a reload lost hold of its guests' volumes | mended | `an_order_that_needs_a_volume_closed_is_refused_though_its_gateway_reloads_meanwhile` | |
| [guests-3](guests-3-a-reload-killed-the-gateway.md) | a reload killed the gateway if it could not start on its configuration | mended | `a_reload_is_refused_for_whatever_the_next_program_could_not_start_on` | |
| [clients-2, clients-2b](clients-2-a-waiting-guest-looked-closed.md) | a volume whose guest waited for its gateway could be renamed or rolled back | mended | `bars.rs` | |
| [confirm-1](confirm-1-a-target-waited-for-a-dead-source.md) | a rightful domain waited for ever for its dead source | mended | `a_target_that_may_be_stale_and_whose_source_has_died_writes_once_it_is_confirmed` | |
| [mirror-1](mirror-1-a-source-that-had-reconnected.md) | a mirror won against a source that had reconnected | mended | `block_status_shows_a_mirror_if_its_client_has_come_alone_and_not_if_it_has_joined_another` | |
| [forced-1](forced-1-a-reader-kept-the-volume.md) | a reader kept a volume from the holder that had been forced in | mended | `a_forced_attach_cuts_off_a_client_of_the_bare_name_though_the_volume_has_an_attachment` | |
| [fronts-1](fronts-1-a-launchers-end-lifted-a-bar.md) | a launcher's end lifted the bar on its VM | mended | `the_end_of_the_process_that_was_lost_on_a_unix_socket_lifts_no_bar` | |
| [attach-13](attach-13-a-containers-boot-id.md) | a container's new boot id lifted a bar | mended | `a_containers_own_boot_id_lifts_no_bar` | |
| [fronts-2](fronts-2-another-clusters-volume.md) | a vhost guest was given another cluster's volume | mended | `a_guest_never_gets_another_clusters_volume_of_the_same_name_and_number` | |
| [k-6](k-6-a-reader-became-a-writer.md) | a reader of an attached volume could write after the detach | mended | `a_client_of_the_bare_name_that_has_stood_beside_an_attachments_writer_never_writes` | |
| [attach-21](attach-21-two-domains-wrote-one-volume.md) | two domains wrote one private volume | mended | `no_domain_starts_on_a_private_volume_beside_a_client_of_its_bare_name` | |
| [attach-18](attach-18-a-neighbour-was-cut-off.md) | a domain's end paused its neighbour on a shared volume | mended | `a_domains_end_leaves_its_neighbour_on_a_shared_volume_connected` | |
| [attach-2](attach-2-a-memory-snapshot-was-restored.md) | a memory snapshot was restored onto a newer disk | mended | `neither_a_memory_snapshot_nor_an_image_in_a_pipe_passes_for_the_last_save` | |
| [attach-23](attach-23-an-image-in-a-pipe.md) | an older image was restored through a pipe | mended | `neither_a_memory_snapshot_nor_an_image_in_a_pipe_passes_for_the_last_save` | |
| [attach-4](attach-4-a-start-that-timed-out.md) | a start that timed out kept the volume, and let an outdated image in | mended | `the_order_of_a_hook_that_has_given_up_attaches_nothing` | |
| [attach-14](attach-14-a-late-save.md) | a save that was reported late vouched for a changed volume | mended | `a_write_that_comes_before_a_late_report_of_a_save_outdates_its_image` | |
| [leads-27](leads-27-a-refused-restores-note.md) | a restore that libvirt refused made the hook refuse the next start | mended | `a_restore_that_libvirt_refuses_does_not_hinder_the_next_start` | |
| [clients1-2](clients1-2-two-restores-at-once.md) | two restores at once let an outdated image in | mended | `each_of_two_restores_at_once_is_checked` | |
| [attach-5](attach-5-a-confirmation-lasted-for-ever.md) | after `volume confirm`, no write outdated an image | mended | `an_image_is_admitted_just_when_it_has_seen_the_last_change_or_is_confirmed` | |
| [steps-2](steps-2-an-image-from-0.2.md) | an image from release 0.2 was restored onto a newer disk | mended | `neither_a_late_save_with_no_attachment_nor_an_earlier_format_admits_an_image` | |
| [attach-6](attach-6-a-remade-shared-volume.md) | an image was restored onto a shared volume that had been made anew | mended | `a_shared_or_read_only_disk_is_restored_only_onto_the_volume_that_it_was_saved_with` | |
| [clients1-7](clients1-7-a-reader-was-restored-onto-another-volume.md) | a domain with a read-only disk was restored onto another volume | mended | `a_shared_or_read_only_disk_is_restored_only_onto_the_volume_that_it_was_saved_with` | |
| [attach-15](attach-15-a-replaced-vms-image.md) | a replaced VM's image was restored in place of its successor's | mended | `an_image_is_admitted_just_when_it_has_seen_the_last_change_or_is_confirmed` | |
| [leads-4, k-5](leads-4-a-copy-of-an-older-image.md) | an older image was restored after a plain `cp`, or with a slow clock | mended | `a_copy_of_an_older_image_is_refused_though_its_file_is_newer` | |
| [k-63](k-63-snapshots-and-block-devices.md) | the hook checked neither snapshots nor the host's block devices | mended | `an_image_is_restored_only_onto_the_snapshot_that_it_was_saved_with` | |
| [fronts2-2](fronts2-2-a-migrated-reader-held-nothing.md) | a migrated domain no longer held a volume that it read | mended | `leads/a-migrated-reader-no-longer-holds-its-volume.py` | |
| [fronts2-3](fronts2-3-a-stranger-outlived-its-domain.md) | a refused write landed once the volume's domain had ended | mended | `leads/a-domains-stranger-writes-by-connecting-again.py` | |
| [fronts2-8](fronts2-8-a-second-migration-never-wrote.md) | a migration that followed a cancelled one left its guest unable to write | mended | `leads/a-migration-after-a-cancelled-one-never-writes.py` | |
| [fronts2-9](fronts2-9-a-replaced-sharer-migrated.md) | a replaced domain wrote its shared volume once it had been migrated | mended | `leads/a-replaced-sharer-writes-once-it-is-migrated.py` | |
| [fronts2-10](fronts2-10-a-cut-off-sharer-outdated-nothing.md) | a sharer that was cut off from the monitors outdated no image | mended | `leads/a-cut-off-sharer-outdates-no-image.py` | |
| [k-73](k-73-a-refused-copy-crashed-qemu.md) | a refused copy could crash the source's QEMU | mended | `a_migration_with_synchronous_writes_is_refused_before_anything_is_copied` | |
| [gateway-1](gateway-1-a-reload-on-a-full-file-system.md) | a reload on a full file system ended vhost and the hook's orders | mended | `with_its_file_systems_full_guests_come_and_go_on_through_a_reload` | |
| [gateway-2](gateway-2-clients-took-the-last-descriptors.md) | clients could take a gateway's last descriptors | mended | `with_no_descriptors_left_guests_go_on_even_through_restarts_of_the_cluster` | |
| [gateway-3](gateway-3-a-second-reload-was-refused.md) | a reload that closely followed another was refused | mended | `nobody_who_works_migrates_or_backs_up_notices_reloads_and_pauses` | |
| [k-86](k-86-a-reload-drops-tls-clients.md) | a reload disconnected NBD clients that use TLS | mended | `a_reload_keeps_a_client_that_uses_tls` | |
| [fronts2-11](fronts2-11-a-stranded-sharer-wrote.md) | a failed migration's target wrote a shared volume beside its source | mended | `leads/a-failed-migrations-target-writes-a-shared-volume.py` | |
| [mends9-2](mends9-2-a-restart-forgot-the-first-domain.md) | a restart let a second domain have a plugged volume | mended | `leads/a-restart-lets-a-second-domain-have-a-plugged-volume.py` | |
| [mends9-5](mends9-5-a-migration-after-a-commit.md) | a migration after a commit never wrote | mended | `leads/a-migration-after-a-commit-never-writes.py` | |
| [mends9-7](mends9-7-a-reader-kept-its-neighbour-out.md) | a migrated reader kept its neighbour from starting | mended | `leads/a-migrated-reader-keeps-its-neighbour-from-starting.py` | |
| [mends9-6](mends9-6-a-cold-migration-is-refused.md) | a cold migration is refused while a neighbour migrates | mended | `field/a-cold-migration-fails-while-a-neighbour-migrates.py` | |
| [mends11-4](mends11-4-a-replaced-sharer-escaped.md) | a replaced sharer still escaped by migrating | mended | `leads/a-replaced-sharer-still-escapes-by-migrating.py` | |
| [mends11-5](mends11-5-a-migration-stopped-its-neighbours.md) | a migration stopped its neighbours' writes | mended | `leads/a-migration-stops-its-neighbours-writes.py` | |
| [mends11-6](mends11-6-a-moved-disk-is-read-only.md) | a disk that moves between domains after a restart is read-only | mended | `leads/a-disk-that-has-moved-is-read-only.py` | |
| [leads-5](leads-5-another-machines-gateway.md) | the hook did not see another machine's gateway (k-63) | mended | `another_gateways_volume_needs_a_token_and_any_other_server_is_left_unharmed` | |
| [leads-7](leads-7-a-domains-start-lifted-every-bar.md) | a domain's start lifted the bar on another client | mended | `a_domains_start_and_end_lift_no_bar_on_another_process` | |
| [leads-8](leads-8-a-successor-on-the-same-gateway.md) | a replaced VM overwrote its successor on the same gateway (k-61) | mended | `a_lost_process_is_refused_once_another_client_has_written_through_its_own_gateway` | |
| [k-7](k-7-no-bar-on-a-shared-volume.md) | no bar covered a shared volume | mended | `a_shared_volumes_lost_process_is_replaced_by_a_newcomer_and_not_by_a_peer` | |
| [leads-11](leads-11-a-vm-replaced-under-0.2.md) | an NBD client that was replaced under release 0.2 wrote after the step (upgrade-1) | mended | `in_format_9_a_volume_that_had_moved_is_written_elsewhere_only_once_its_guests_are_forgotten` | |
| [leads-15](leads-15-an-import-let-an-old-guest-in.md) | an import did not keep out a vhost guest from release 0.2 | mended | `an_import_replaces_every_guest_that_has_waited_since_the_conversion` | |
| [clients1-3](clients1-3-a-stranger-at-a-domains-door.md) | a hot-plugged disk wrote through another domain's attachment | mended | `no_other_client_writes_through_a_running_domains_attachment` | |
| [mends3-1](mends3-1-notes-of-restores.md) | the notes of restores refused the latest image, and let an outdated one in (mends3-6) | mended | `a_domain_is_saved_to_one_file_and_restored_from_it_again_and_again` | |
| [mends3-2](mends3-2-a-reader-reconnected.md) | a reader became a writer by connecting again | mended | `a_process_that_has_read_beside_a_holder_does_not_write_by_connecting_again` | |
| [clients-6, clients-6b](clients-6-a-replaced-guest-came-back.md) | a guest that had been replaced took its volume back | mended | `crates/ballast/tests/guests/takeover.rs` | |
| [attach-3, steps-3](attach-3-a-dead-lane-was-the-successor.md) | a migrated guest never wrote again if its volume had changed lanes | mended | `a_target_that_has_changed_lanes_writes_once_its_source_is_detached` | |
| [attach-8](attach-8-a-dead-lane-was-asked.md) | a target waited for a source that had closed | mended | `steps/reload-spoils-a-later-migration.py` | |
| [record-4, snaps-6](record-4-a-source-stood-beside-nobody.md) | a source that connected after its target never wrote again | mended | `a_source_that_connects_after_its_target_on_one_gateway_writes` | |
| [record-2](record-2-shared-during-a-migration.md) | a source read what its target had overwritten | mended | `a_target_whose_volume_is_shared_writes_once_its_source_has_heard_that_or_lost_its_lease` | |
| [snaps-1](snaps-1-a-target-read-beneath-a-snapshot.md) | a migration's target read overwritten bytes while a snapshot was being taken | mended | `a_source_writes_no_new_layer_that_its_target_has_yet_to_hear_of` | |
| [attach-7](attach-7-a-reload-counted-as-silence.md) | a gateway's reload gave a running domain's volume away | mended | `a_gateway_that_has_just_restarted_is_not_taken_for_silent` | |
| [attach-22](attach-22-unshare-spared-a-dead-holder.md) | `unshare` did not bar a gateway that had restarted | mended | `unsharing_bars_a_gateway_that_has_restarted` | |
| [leads-21, attach-20](leads-21-a-reader-kept-the-owner-out.md) | a reader kept a volume's owner out | mended | `an_owner_that_returns_displaces_a_reader_and_waits_until_that_has_let_go` | |
| [attach-1](attach-1-a-failed-migrations-target-took-the-volume.md) | a failed migration's target took the volume | mended | `a_domains_target_waits_whatever_it_says_until_its_source_has_departed` | |
| [k-17](k-17-any-gateway-could-pose-as-a-target.md) | any gateway could take a running VM's volume | mended | `a_domains_target_waits_whatever_it_says_until_its_source_has_departed` | |
| [k-3, leads-1](k-3-a-copier-beat-an-idle-source.md) | a copier took the volume from an idle source | mended | `a_migrations_first_write_waits_until_its_source_has_closed_on_any_gateway` | |
| [attach-12](attach-12-a-detach-freed-a-mirror.md) | detaching a dead source let a waiting mirror zero the volume | mended | `a_source_that_has_died_is_not_detached_while_a_copy_may_wait_at_its_target` | |
| [leads-6](leads-6-a-reader-hid-a-lost-source.md) | a reader that left hid a source's lost connection | mended | `neither_a_sources_death_nor_a_reader_that_leaves_afterwards_frees_its_target` | |
| [leads-10, k-62, k-89](leads-10-a-replaced-vm-was-migrated-back-in.md) | a replaced VM that was migrated by hand took the volume from its successor | mended | `a_replaced_vm_that_is_migrated_by_hand_does_not_inherit_from_its_successor` | |
| [leads-18, k-101](leads-18-a-twice-migrated-guest-waited.md) | a guest that was migrated twice without writing waited for good | mended | `of_a_chain_of_targets_only_the_last_gets_the_volume_by_the_others_detaches` | |
| [attach-9](attach-9-a-bare-write-ended-an-attachment.md) | a write by the bare name ended a domain's attachment | mended | `a_domain_on_a_silent_gateway_keeps_its_volume_from_a_look_and_from_a_write` | |
| [attach-11](attach-11-a-reader-was-a-target.md) | of two domains that read one volume, only the first could migrate | mended | `domains_that_only_read_a_volume_migrate_beside_its_holder_and_never_write` | |
| [attach-17](attach-17-a-dead-target-spoilt-an-image.md) | a dead migration target made a later saved image useless | mended | `a_save_ends_the_target_of_a_migration_that_failed` | |
| [mends4-6](mends4-6-a-look-at-a-lost-sources-disk.md) | a look at a lost source's disk freed its target | mended | `a_look_at_a_dead_sources_disk_frees_no_target` | |
| [mends4-7](mends4-7-a-vhost-sources-crash-frees-its-target.md) | a vhost source's crash freed its target | mended | `nor_does_a_vhost_sources_crash` | |
| [mends4-3](mends4-3-a-closed-source-does-not-free-its.md) | a closed source did not free its target | mended | `a_source_with_the_bare_name_that_has_only_read_frees_its_target_by_closing` | |
| [mends4-4](mends4-4-a-mirror-wipes-a-volume-through-attachments.md) | a mirror wiped a volume through attachments | mended | `qemu_may_not_begin_by_zeroing_a_volume_beside_an_older_client_of_any_attachment` | |
| [mends4-5](mends4-5-a-mirror-wipes-a-shared-volume-before.md) | a mirror wiped a shared volume before `upgrade finish` | mended | `a-mirror-wipes-a-shared-volume-of-0.3-before-finish.py` | |
| [fronts2-7](fronts2-7-a-reload-made-zeroing-look-like-a-copy.md) | after a reload, a guest that zeroed its disk's start could never write again | mended | `a-reload-makes-a-guests-zeroing-look-like-a-copy.py` | |
| [mends4-1](mends4-1-a-migrated-guest-with-no-attachment-never.md) | a migrated guest with no attachment never wrote | mended | `a_domain_with_no_attachment_frees_its_target_by_departing_unless_it_has_been_replaced` | |
| [fronts2-1](fronts2-1-a-newcomer-during-a-reload-barred-a-sharer.md) | a newcomer during a reload barred a shared volume's client | mended | `a-newcomer-during-a-reload-bars-a-sharer.py` | |
| [mends9-1](mends9-1-a-reload-hid-a-copy.md) | a reload hid a copy of a volume onto itself | mended | `a-reload-hides-a-copy.py` | |
| [mends9-3](mends9-3-a-backup-barred-a-sharer.md) | a backup barred another sharer | mended | `a-backup-bars-a-sharer.py` | |
| [mends9-4](mends9-4-a-trim-kept-a-closed-source-attached.md) | a trim kept a closed source attached | mended | `a-trim-keeps-a-closed-source-attached.py` | |
| [field-4](field-4-a-gateways-twin-shares-its-attachments-and.md) | a gateway's twin shared its attachments | mended | `a_gateways_twin_on_another_machine_is_kept_out_and_named` | |
| [leads-24, mons-7](leads-24-a-volume-delete-force-that-is-refused.md) | a `volume delete --force` that was refused had ended the VM's attachment | mended | `a-refused-delete-ends-the-attachment.py` | |
| [leads-31](leads-31-a-snapshot-that-ends-a-dead-holder.md) | a snapshot that ended a dead holder failed, and blamed a stalled group | mended | `a-snapshot-blames-a-stall-that-does-not-exist.py` | |
| [seeds4-1](seeds4-1-a-target-took-its-sources-place.md) | a target took the place of its source's ended lane | mended | `nor_does_its_gateways_crash_if_the_target_then_opens_the_volume_there` | |
| [fronts3-1](fronts3-1-a-replaced-sharer-returned-early.md) | a replaced sharer returned before its successor wrote | mended | `leads/a-replaced-sharer-returns-before-its-successor-writes.py` | |
| [fronts3-4](fronts3-4-a-close-was-forgotten.md) | a reload or an election forgot that a source had closed | mended | `field/a-reload-strands-a-cinder-migration.py` | |
| [fronts3-7](fronts3-7-an-old-image-on-a-token.md) | an old image was restored onto an operator's attachment | mended | `leads/an-old-image-is-restored-onto-a-token.py` | |
| [fronts3-8](fronts3-8-a-reading-host-made-the-next-read-only.md) | an NVMe host that had read made the next one read-only | mended | `field/a-reading-host-makes-the-next-read-only.py` | |
| [seeds4-1b](seeds4-1b-another-vms-close-freed-a-target.md) | another VM's close freed a replaced one's target | mended | its seeds | |
| [mends15-5](mends15-5-a-stranded-sharer-takes-its-sources-departure.md) | a stranded sharer took its source's departure | mended | `leads/a-stranded-sharer-takes-its-sources-departure.py` | |
| [mends15-6](mends15-6-a-restore-frees-a-stranded-sharer.md) | a restore freed a stranded sharer | mended | `leads/a-restore-frees-a-stranded-sharer.py` | |
| [sharers-1](sharers-1-a-lost-successor-replaced-nobody.md) | a successor that was lost before it wrote replaced nobody | mended | `leads/a-successor-that-is-lost-replaces-nobody.py` | |
| [mends18-3](mends18-3-newcomers-made-a-held-target-hang.md) | newcomers made a held target on TCP hang | mended | `leads/newcomers-cut-a-held-target-off.py` | |
| [sharers-2](sharers-2-a-restore-forgot-a-succession.md) | a restore forgot whom a successor would replace | mended | `leads/a-successor-that-is-lost-replaces-nobody.py` | |
| [fronts2-11b](fronts2-11b-a-held-target-kept-newcomers-out.md) | a held target on TCP kept newcomers out | mended | `leads/a-held-target-on-tcp-keeps-newcomers-out.py` | |
| [k-101](k-101-chains-of-targets.md) | chains of migrations had not been tried in every order | mended | `of_a_chain_of_targets_only_the_last_gets_the_volume_by_the_others_detaches` | |
| [mends11-1](mends11-1-a-vm-that-dropped-root.md) | a replaced VM that had dropped root was served | mended | `leads/a-vm-that-drops-root-overwrites-its-successor.py` | |
| [mends11-3](mends11-3-a-look-from-its-machine.md) | a look from its machine let a replaced client back in | mended | `so_is_another_machine_until_its_guests_are_forgotten` | |
| [k-76](k-76-a-target-waited-in-silence.md) | a target's write waited for an operator in silence | mended | `a_domains_target_waits_whatever_it_says_until_its_source_has_departed` | |
| [leads-2, k-60](leads-2-a-mirror-wiped-what-both-ends-may-write.md) | QEMU's mirror wiped a volume that both ends could write | mended | `qemu_may_not_begin_by_zeroing_a_volume_that_another_has_open_but_may_trim_it` | |
| [leads-3](leads-3-migrate-disks-copied-a-shared-volume.md) | `--migrate-disks` copied a shared volume onto itself | mended | `a_migration_copies_no_shared_volume_and_moves_a_domain_whose_disk_is_marked_shareable` | |
| [handover-1](handover-1-a-rightful-target-was-refused.md) | a migrated guest could be refused its disk for good | mended | `a_backup_beside_the_source_is_not_taken_for_a_copy_to_its_target` | |
| [k-104](k-104-no-record-meant-a-guess.md) | without libvirt's record, a hand-over was guessed | mended | `a_start_just_after_a_migration_that_failed_early_is_never_taken_for_its_target` | |
| [clients-5](clients-5-a-source-was-locked-out.md) | the source of a migration was locked out after its gateway had been down for a minute | mended | `crates/monitor/tests/quorum/leases.rs` | |
| [guests-7, guests-8a, guests-8b](guests-7-8-late-writes.md) | a dead client's write landed on its successor's | mended | `late.rs` | |
| [layers-11a](layers-11a-a-predecessors-answer.md) | a restarted gateway took its predecessor's diff for its own | mended | `the_answer_to_an_earlier_process_is_not_taken_for_its_own` | |
| [promises-1, promises-2, copies-2, copies-3, copies-4, promises-5, node-5](promises-1-repair-destroyed-the-last-good-copy.md) | repair destroyed the last good copy, and forgot damage | mended | `sim/tests/protocol/damage.rs` | |
| [copies-5](copies-5-a-refusal-was-remembered.md) | a stale member's refusal was remembered for ever | mended | `a_member_that_was_stale_when_it_was_asked_is_asked_again` | |
| [node-4](node-4-a-learner-testified.md) | an acknowledged write was discarded because a learner lacked it | mended | `a_learner_that_lacks_a_write_does_not_show_that_it_was_never_acknowledged` | |
| [monitor-1, promises-3](monitor-1-a-leader-cut-off.md) | a leader that was cut off from the nodes kept the lead | mended | `protocol/cut_leader.rs` | |
| [monitor-7, own-4, monitor-8](monitor-7-one-failure-domain.md) | the planner mistook who shares a failure domain | mended | `a_member_that_has_been_removed_is_in_no_failure_domain` | |
| [operator-4, operator-13, operator-14](operator-4-the-last-holders.md) | a group's last holders were miscounted, and could be removed | mended | `protocol/last_holders.rs` | |
| [quorum-1](quorum-1-old-disks-and-changes-of-members.md) | old monitors did not wait for one that was added since | mended | `tests/quorum/old_disks.rs` | |
| [operator-5, monitor-2, operator-6](operator-5-histories-have-an-origin.md) | one history of the monitors overwrote another | mended | `tests/quorum/old_disks.rs` | |
| [monitor-3, monitor3-1, monitor4-1](monitor-3-orders-take-effect-once.md) | a retried order took effect twice | mended | `tests/quorum/orders.rs` | |
| [operator-3, own-3](operator-3-empty-monitors-and-backups.md) | empty monitors founded a second cluster, and its backup replaced the good one | mended | `tests/quorum/restores.rs` | |
| [consensus3-1](consensus3-1-a-large-backup-timed-out.md) | a backup that took over 7 s failed | mended | `a_slow_backup_is_waited_for_but_only_while_there_is_a_quorum` | |
| [monitor4-3](monitor4-3-a-primary-had-nobody-to-ask.md) | with every monitor down, a primary had nobody to ask for the map; closed once [gateways passed steps on](../news.md) | mended | `so_does_one_whose_opening_a_primary_has_missed` | |
| [monitor2-4, monitor3-3, monitor4-2](monitor2-4-a-copy-founded-a-cluster.md) | an unused copy of a cluster's directory founded a second cluster, and an old cluster's refusal made no sense | mended | `nor_does_a_copy_of_the_directory_that_has_never_been_used` | |
| [operator-12, layers-8, operator-22](operator-12-what-a-restore-undid.md) | a restore undid renames, resizes and a finished upgrade | mended | `a_volume_keeps_the_size_that_a_resize_or_a_rollback_last_gave_it` | |
| [vms-3, vms-4](vms-3-qemu-gave-up-on-a-gateway.md) | a gateway's restart hung a guest's disk under QEMU 7.2 | mended | `crates/ballast/tests/guests/restart.rs` | |
| [vms-8, vms-4, vms-9](vms-8-qemu-saw-its-socket-close.md) | QEMU saw its socket close, and lost pages, repeated writes or hung | mended | `pages_that_a_gateway_filled_before_it_died_for_good_reach_the_target` | |
| [vms-9](vms-9-a-source-repeated-its-writes.md) | a source that was left running repeated its writes, even with no keeper | mended | `a_source_that_is_left_running_does_not_repeat_that_write` | |
| [keeper-1](keeper-1-a-keeper-can-be-killed.md) | a migration left stale pages if the guest's keeper was killed | mended | `they_reach_it_if_the_keeper_is_killed_too` | |
| [pages-1](pages-1-a-withheld-write-was-done-twice.md) | a write whose answer was withheld was done twice | mended | `a_write_whose_answer_is_withheld_is_not_done_again` | |
| [vhost3-1](vhost3-1-idle-front-ends-blocked-a-socket.md) | four idle front ends kept every other from their socket | mended | `front_ends_that_stop_after_their_handshake_keep_no_other_from_their_socket` | |
| [vhost2-1](vhost2-1-a-late-write-passed-an-open-target.md) | a source's late write landed on that of a migration's target | mended | `a_sources_late_write_does_not_land_on_that_of_a_target_which_was_already_open` | |
| [vhost2-2 to vhost2-7](vhost2-2-what-keepers-brought.md) | what an attack on the keepers and the note found | mended | `a_front_end_that_reconnects_with_its_old_socket_open_is_answered_once` | |
| [guests2-3](guests2-3-many-volumes-took-all-the-mappings.md) | one tenant's volumes used up the gateway's room for mappings | mended | `whoever_holds_many_volumes_leaves_a_connected_guest_room_to_migrate` | |
| [guests2-1, guests2-2, part of vms-9](guests2-1-a-guest-waited-for-a-volume-that-had-moved-on.md) | a vhost guest waited for a volume that had moved on, and a reload cancelled a stop | mended | `restart.rs` | |
| [guests-9a](guests-9a-flushes-were-free.md) | a vhost guest's flushes slowed its whole lane | mended | `vhost_requests_that_the_gateway_answers_itself_count_against_the_limit` | |
| [trust-4, trust-8, trust-9, trust-10b](trust-4-stuck-peers-and-replays.md) | what stuck peers, silent ones, a replay or a revoked monitor could cost a pair that was well | mended | `stuck_peers_leave_room_for_a_prompt_one` | |
| [trust-7](trust-7-the-old-key-got-a-new-credential.md) | replacing the signing key did not shut out whoever had the old one | mended | `a_thief_of_the_old_key_keeps_no_credential_of_the_new` | |
| [operator-9, operator-9b, vms-5](operator-9-migrations-left-volumes-shared.md) | libvirt's migrations left volumes shared, so that a VM could run twice | mended | `a_migration_that_is_offline_or_fails_early_lets_no_second_vm_start` | |
| [operator-15, trust-10a, quorum-5](operator-15-renewals-were-taken-on-trust.md) | renewals were reported that had failed, or that nobody would accept | mended | `a_daemon_that_cannot_save_its_credential_is_not_called_renewed_nor_shut_out` | |
| [operator-23, operator-R, trust-10c](operator-23-cinder-miscounted-attachments.md) | Cinder cut off a running instance, and four smaller faults | mended | `packaging/cinder/tests/life.py` | |
| [gateway3-1, gateway3-2, gateway3-3](gateway3-small-faults.md) | a trim filled a hole, Cinder's watcher gave up, and `status` named the wrong cause | mended | `a_trim_of_part_of_a_hole_leaves_it_a_hole_beside_data_too` | |
| [gateway4-1 to gateway4-5](gateway4-fixes-that-cost-too-much.md) | waits behind a stalled group, a slow return, a stall that recurred, and two faults of NVMe | mended | `a_deep_queue_for_stalled_groups_does_not_use_up_the_opening` | |
| [node-9, node-8, node-11](node-9-a-scrub-ended-unfinished.md) | a scrub ended with copies unchecked, or never ended | mended | `sim/tests/protocol/scrubs.rs` | |
| [own-1](own-1-two-members-disagreed.md) | two members disagreed, and reads got either | mended | `where_two_members_disagree_neither_is_believed_until_a_third_decides` | |
| [layers-5, node-7, layers-11b, node3-1](layers-5-one-block-stopped-all-reclaiming.md) | one lost block stopped other volumes' merges and flattenings | mended | `sim/tests/protocol/damage.rs` | |
| [guests-6](guests-6-tls-swallowed-a-request.md) | NBD over TLS swallowed a request | mended | `sending_to_a_full_socket_leaves_a_request_where_it_raises_an_event` | |
| [guests-11, guests-13b, guests-13c](guests-11-13-a-reload-dropped-or-kept-the-wrong-guests.md) | a reload dropped guests that it should keep, and kept some that it should drop | mended | `reload.rs` | |
| [guests-12](guests-12-a-queue-waited-for-itself.md) | an NVMe queue that sent data in parts waited for itself | mended | `a_queue_that_holds_only_half_sent_writes_goes_on_once_there_is_room` | |
| [vms-7](vms-7-a-stall-used-up-the-retries.md) | a long stall used up the retries of an NVMe host without multipath | mended | `a_host_without_multipath_waits_out_a_stall_of_many_timeouts` | |
| [guests-9b, guests-9c, layers-7, guests-10, guests-13a](guests-9-10-13-one-tenant-took-a-lane.md) | one tenant took a lane's time, memory or places | mended | `a_refused_write_counts_against_the_limits` | |
| [layers-10, layers-11c](layers-10-11c-waits-for-the-wrong-thing.md) | a deletion ended a gateway, and a dead client's volume stayed open | mended | `deleting_a_snapshot_waits_for_a_holder_that_is_cut_off_and_does_not_end_it` | |
| [ci-one-copy](ci-one-copy-test-compared-unlike-runs.md) | a test of one-copy groups' priority compared unlike runs | mended | `one_copy_groups_get_a_second_as_soon_as_if_there_were_no_other_repair` | |
| [layers-1, layers-11d](layers-1-sectors-beneath-snapshots.md) | small writes beneath many snapshots stopped the cluster, and reads there had no bound on memory | mended | `sim/tests/protocol/deep.rs` | |
| [quorum-4, quorum-6, quorum-R](quorum-4-replacing-monitors.md) | replacing monitors, and the wall clock | mended | `a_removed_monitor_can_be_stopped_as_soon_as_the_order_is_answered` | |
| [operator-11, operator-21, monitor-R4](operator-11-restores-that-failed.md) | restores that were refused, or left the monitors unfit | mended | `tests/quorum/restores.rs` | |
| [monitor-R4](monitor-R4-a-small-disk-refused-a-restore.md) | one small disk had a restore refused, however new the backup | mended | `the_backup_or_another_disk_speaks_for_one_that_has_forgotten` | |
| [recall-2](recall-2-a-restore-adopted-too-few-layers.md) | after a million snapshots of one volume, a restore lost its latest writes | mended | `a_volume_reads_its_latest_layer_however_many_it_has_gained_since_the_backup` | |
| [ledger-1](ledger-1-a-restore-skipped-too-few-numbers.md) | a cluster that was restored from an old backup served nothing | mended | `no_number_is_given_twice_however_many_have_been_since_the_backup` | |
| [retire-1](retire-1-a-new-lane-was-taken-for-idle.md) | a gateway that had just booted was retired as idle | mended | `a_lane_that_boots_under_an_old_leader_is_retired_only_after_a_silence_of_its_own` | |
| [quorum-2](quorum-2-retired-gateways.md) | gateways that had gone were never forgotten | mended | `groups_forget_a_lane_that_has_closed_its_volumes_and_gone` | |
| [node-3, quorum-R](node-3-refused-after-a-salvage.md) | a gateway that stayed up was refused for ever after a salvage | mended | `a_gateway_that_stayed_up_is_served_after_a_salvage_gives_up_its_write` | |
| [node-10](node-10-a-joiner-on-slow-disks.md) | where all disks were slow, a busy group never got its third member back | mended | `a_node_returns_however_slow_all_the_disks_are` | |
| [layers-4](layers-4-a-large-diff.md) | a large snapshot could not be exported or compared | mended | `a_diff_that_takes_longer_than_a_client_waits_comes_in_pages` | |
| [promises-8](promises-8-one-read-stopped-its-volume.md) | under overload, one read that rightly waited stopped its whole volume | mended | `a_piece_that_waits_for_its_own_sake_holds_up_no_other_of_its_group` | |
| [quorum-3, promises-4, promises-6, promises-7, promises-11a](quorum-3-groups-waited-for-a-verdict.md) | groups that made no progress waited for a verdict that never came | mended | `protocol/stalls.rs` | |
| [promises-11d](promises-11d-zeroes-left-a-hole.md) | write-zeroes with `NO_HOLE` left a hole in part of a block | mended | `zeroing_part_of_a_block_takes_its_space_only_with_no_hole` | |
| [vms-6](vms-6-a-refusal-hung-an-nvme-host.md) | one refusal stopped an NVMe host for two minutes | mended | `a_host_with_a_secret_that_is_refused_as_busy_waits_out_no_timeout` | |
| [monitor-4a, monitor-4b, layers-11e](monitor-4-work-that-grew-with-snapshots.md) | the leader's work for a listing or a grant grew with the snapshots | mended | `snapshots_hardly_add_to_the_cost_of_a_listing` | |
| [monitor-4b](monitor-4b-encoding-held-up-heartbeats.md) | encoding a large state held up Raft's heartbeats | mended | `tests/quorum/large_state.rs` | |
| [monitor-R3](monitor-R3-running-out-of-numbers.md) | volumes and snapshots could use up their numbers | mended | `an_order_that_needs_a_number_when_none_is_left_is_refused_and_changes_nothing` | |
| [monitor-6, monitor-R1, monitor-R2](monitor-6-three-queues-of-the-leader.md) | one party crowded out the others at the leader | mended | `one_gateway_on_many_lanes_does_not_bear_itself_out` | |
| [trust2-1](trust2-1-old-monitors-overtook-the-proof.md) | old monitors went unnoticed once they had overtaken the proof | mended | `it_stops_them_even_if_they_have_overtaken_it_while_it_was_off` | |
| [trust2-2](trust2-2-refusing-format-4.md) | a monitor wrote to the old state that it refused | mended | `what_format_4_wrote_is_refused_and_left_as_it_is` | |
| [forgot-1](forgot-1-a-flattening-outlived-its-grant.md) | a gateway went on flattening a clone after its grant had been withdrawn | mended | `a_flattening_s_pass_ends_with_its_grant_and_whoever_has_one_goes_on` | |
| [proofs-1, proofs-2](proofs-1-who-waits-for-a-writer.md) | a new member did not wait for a writer's proof, and a rolling restart did | mended | `or_if_a_node_that_was_up_all_along_is_about_to_join` | |
| [operator-10b](operator-10b-a-node-asks-first.md) | a node that was down at its removal wrote once more to its old disk | mended | `a_node_that_was_down_at_its_removal_writes_nothing_to_a_disk_that_is_used_raw` | |
| [store-6](store-6-a-full-file-system.md) | once sparse disks had filled their file system, deleting a volume freed nothing | mended | `operators/sparse.rs` | |
| [store-6](store-6-writes-that-outlive-their-guest.md) | writes that waited for room kept their volume from being deleted | mended | `a_volume_whose_guest_has_gone_can_be_deleted_while_its_writes_wait` | |
| [own-6](own-6-room-for-an-absent-node.md) | a node could not catch up with what was written in its absence, and a full member held up a group of two | mended | `a_node_can_catch_up_however_much_was_written_in_its_absence` | |
| [promises-11a](promises-11a-room-for-a-second-copy.md) | tenants took the room of a second copy | mended | `new_writes_to_other_groups_do_not_take_the_room_that_a_second_copy_needs` | |
| [space-1, space-2](space-1-the-reserve-and-odd-shapes.md) | a drain or a rebuild could leave a cluster full for tenants, and `status` did not explain the reserve's limits | mended | `nor_does_a_rebuild_or_a_drain_that_eats_into_the_reserve_that_was_kept` | |
| [store-5](store-5-trims-filled-the-index.md) | trims filled the index, while the disks showed as empty | mended | `trimming_a_clone_takes_room_only_where_its_parent_has_data` | |
| [layers-9](layers-9-a-merge-in-a-full-cluster.md) | in a full cluster, deleting overwritten snapshots could free nothing | mended | `a_pair_that_is_stuck_does_not_hold_up_the_pair_above` | |
| [node2-1, node2-2](node2-1-a-disk-that-read-nothing.md) | a disk that read nothing for a while, or a restore, lost the last good copy | mended | `sim/tests/protocol/damage.rs` | |
| [disks-1](disks-1-recovery-believed-a-failed-read.md) | recovery believed a failed read, and wrote over its own index | mended | `damaged.rs` | |
| [disks-4](disks-4-eio-after-one-error-on-each-member.md) | one passing error on each member gave EIO | mended | `a_read_outlasts_errors_that_pass_on_every_member` | |
| [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md) | a returning node freed the only good copy of a block that had been merged | mended | `a_clone_that_was_flattened_onto_two_copies_gets_a_block_back_from_its_deleted_parent` | |
| [leaves-1](leaves-1-a-learner-was-promoted-past-a-proof.md) | a learner was promoted past a gateway's proof | mended | `a_primary_that_is_proved_to_lack_a_write_feeds_no_learner` | |
| [leaves-2](leaves-2-a-reused-address-took-a-rack.md) | a node at a dead machine's address counted as in its rack | mended | `a_node_that_takes_a_dead_machine_s_address_in_a_cold_start_is_not_taken_to_be_on_it` | |
| [daily-3](daily-3-an-older-token-joined-without-a-rack.md) | an older token joined a host in no rack | mended | `deploy.sh` | |
| [rescue-13](rescue-13-maintenance-held-no-roll-call.md) | `maintenance begin` and `node sideline` dropped a group's last live member | mended | `no_order_drops_it_in_favour_of_two_that_have_just_been_killed` | |
| [path-2, leads-26](path-2-trims-took-space.md) | once a volume had had a snapshot, its trims took space and freed none | mended | `trims_in_a_chunk_that_was_first_written_under_a_snapshot_take_nothing_and_free_all` | |
| [path-3](path-3-a-merge-had-no-room.md) | a full cluster never merged a deleted snapshot, so overwrites failed | mended | `in_a_full_cluster_it_can_overwrite_all_that_it_has` | |
| [disks-3](disks-3-a-blind-disk-was-healthy.md) | a disk that read nothing right was called healthy and repaired | mended | `a_disk_that_goes_on_reading_nothing_right_is_faulty_and_loses_nothing` | |
| [leaves-3](leaves-3-a-replaced-member-was-not-heard.md) | a member that had just been replaced was not heard | mended | `it_is_heard_though_another_has_just_taken_its_place` | |
| [leads-13](leads-13-a-gateways-proof-was-not-waited-for.md) | old data was served while a gateway had proof of a later write | mended | `a_dead_gateway_delays_no_read_as_the_nodes_are_restarted_in_turn` | |
| [rescue-5, k-47](rescue-5-a-stale-member-went-on.md) | after a restore, a stale or empty member went on with no salvage | mended | `a_stale_second_member_is_told_so_by_the_map_in_which_it_leads` | |
| [rescue-20](rescue-20-a-restore-believed-old-disks.md) | a restore served disks that its own backup proved to be old | mended | `disks_that_are_older_than_the_backup_wait_for_a_salvage` | |
| [leads-29, k-65](leads-29-a-write-on-one-machine.md) | a write was acknowledged by two nodes on one machine | mended | `a_group_of_two_that_comes_to_be_on_one_machine_takes_no_writes` | |
| [core1-5](core1-5-status-names-16-lost-blocks-for-each.md) | `status` named 16 lost blocks for each node, and said that every other block was served | mended | `it_names_hundreds_and_says_when_there_are_more` | |
| [core1-6](core1-6-accept-old-says-that-a-clone-has.md) | `accept-old` said that a clone had lost nothing, while the block gave EIO | mended | `an_order_for_a_clone_reaches_only_what_it_reads_of_its_parent` | |
| [core1-7](core1-7-one-lost-block-keeps-a-lone-survivor.md) | one lost block kept a lone survivor from its second copy | mended | `a_lone_survivor_makes_its_second_copy_without_the_blocks_that_were_lost_before` | |
| [rescue-8](rescue-8-a-lost-block-of-a-deleted-parent.md) | a lost block of a deleted parent left the cluster "Healthy" | mended | `status_names_just_those_that_read_a_lost_block` | |
| [leads-30](leads-30-for-a-lost-block-status-names-a.md) | three reports of a lost block were wrong | mended | `reports-of-a-lost-block-are-wrong.py` | |
| [tools1-8](tools1-8-a-disks-sixteenth-enlargement-is-ignored-in.md) | a disk's sixteenth enlargement was ignored in silence | mended | `a-disk-stops-growing-in-silence.py` | |
| [core2-5](core2-5-another-branch-was-merged.md) | a catch-up wrote another branch's bytes over a snapshot's last good copy | mended | `nor_is_a_layer_of_another_branch_that_has_been_trimmed` | |
| [core2-6](core2-6-a-blind-last-copy-was-exchanged.md) | a last copy that read nothing for 20 s was exchanged for empty ones | mended | `a_last_copy_that_reads_nothing_for_a_while_is_not_exchanged_for_empty_ones` | |
| [core3-1](core3-1-a-rotten-log-was-believed.md) | a monitor whose log had rotted away voted as if it were sound | mended | `no_rotten_bit_is_believed_after_a_stop` | |
| [core3-2](core3-2-a-rotten-bit-crashed-a-monitor.md) | one rotten bit made a monitor panic at every start | mended | those of core3-1 | |
| [core3-3](core3-3-forgotten-snapshots-kept-their-space.md) | snapshots that a restore had forgotten kept their space | mended | `forgotten_snapshots_are_merged_once_the_restored_map_has_spread` | |
| [tools3-1](tools3-1-a-dead-node-kept-a-cluster-full.md) | a dead node kept an emptied cluster "full" | mended | `a-dead-node-keeps-an-emptied-cluster-full.py` | |
| [tools3-2](tools3-2-a-dry-run-passed-a-bad-token.md) | a dry run passed a join whose token was refused | mended | `a-dry-run-passes-a-join-that-is-refused.py` | |
| [tools4-3](tools4-3-a-disk-was-judged-by-its-ends.md) | a disk with data only between its ends was formatted without `--force` | mended | `a_disk_that_is_blank_only_at_its_ends_is_taken_only_by_order` | |
| [tools3-5](tools3-5-a-replaced-key-was-told-no-quorum.md) | a credential of a replaced signing key was told "no quorum" | mended | `the_authority_is_replaced_while_tenants_work_and_the_old_one_then_opens_nothing` | |
| [tools4-1](tools4-1-monitors-with-ended-credentials-never-returned.md) | monitors whose credentials had all ended never returned | mended | `a_renewal_that_has_ended_is_signed_again_wherever_it_is_kept` | |
| [tools4-2](tools4-2-finish-forgot-a-stopped-gateway.md) | `upgrade finish` left a stopped gateway behind without a word | mended | `finish-forgets-a-stopped-0.4-gateway.py` | |
| [core4-3](core4-3-one-failed-write-ended-a-monitor.md) | one failed write of its disk ended a monitor | mended | `one-failed-write-ends-a-monitor.py` | |
| [tools3-3](tools3-3-a-restore-gave-no-word-of-doubted-names.md) | a restore did not say that it doubted every new name | mended | `a-restore-bars-a-new-volume.py` | |
| [mends8-3](mends8-3-a-reach-outlived-its-history.md) | a marker kept a history that had been given up | mended | `a-marker-keeps-a-history-that-was-given-up.py` | |
| [mends8-4](mends8-4-replay-dropped-a-proved-checksum.md) | a block that had rotted in one journal gave EIO beside two good copies | mended | `rot_in_a_tenants_bytes_in_the_journal_costs_no_other_block` | |
| [mends8-5](mends8-5-a-clones-partial-trims-took-space.md) | a clone's trims of sectors took space | mended | `a_clones_trim_of_what_nobody_has_written_takes_nothing` | |
| [k-97](k-97-five-rules-had-no-test.md) | the simulator did not notice the removal of five rules | mended | `scripts/sabotage` | |
| [leaps-1](leaps-1-a-restore-ran-out-of-layers.md) | a restore hid a volume's latest writes once its layer numbers ran short | mended | `and_though_it_has_nearly_run_out_of_layers` | |
| [core2-1](core2-1-a-zeroed-block-came-back.md) | a zeroed block got its old bytes back | mended | `a_mask_stays_though_its_layer_had_nothing_beneath_it_at_an_earlier_trim` | |
| [core2-3](core2-3-a-clones-trims-took-space.md) | a clone's trims of what nobody had written filled the cluster | mended | `a_clones_trim_of_what_nobody_has_written_takes_nothing` | |
| [core1-3](core1-3-a-catch-up-outran-its-notes.md) | a catch-up destroyed the old copies for which it had no room to keep notes | mended | `more_blocks_than_a_store_has_room_to_keep_can_all_be_accepted` | |
| [mends1-1](mends1-1-a-rolled-back-layer-was-merged.md) | a catch-up took a layer that was rolled back for a merged one | mended | `a_layer_that_was_rolled_back_is_not_taken_for_a_merged_one` | |
| [mends1-2](mends1-2-trims-beside-masks-freed-nothing.md) | trims beside old masks freed nothing | mended | `trims_beside_the_masks_of_a_flattened_clone_free_their_segment` | |
| [mends1-3](mends1-3-a-fold-believed-a-blind-disk.md) | a fold believed a disk that read nothing right | mended | `no_page_is_given_up_while_the_label_is_wrong_too` | |
| [node2-5](node2-5-a-block-without-its-checksum.md) | one bad sector on each member cost blocks their checksums; where every record of them is lost, an operator may accept an old copy | mended | `a_bad_sector_of_checksums_on_each_member_costs_no_block_while_the_third_misses_writes` | |
| [core-3](core-3-eio-after-a-rebuild.md) | after a rebuild, a read got EIO instead of waiting for the one good copy | mended | `a_read_waits_for_that_node_though_another_has_taken_its_place` | |
| [dispute-1](dispute-1-eio-while-the-third-lags.md) | a disputed block gave EIO while the third member lagged | mended | `a_read_of_a_disputed_block_waits_for_a_third_member_that_lags` | |
| [marks-1](marks-1-a-hung-holder-was-not-named.md) | `status` did not name a hung disk that held the last good copy, and advised replacing it | mended | `a_holder_whose_disk_hangs_is_named_until_it_answers` | |
| [repair3-1](repair3-1-a-mended-block-was-called-lost.md) | a block that had been mended was still called lost | mended | `status_ceases_to_call_a_block_lost_as_soon_as_it_is_overwritten` | |
| [repair3-2](repair3-2-a-rebuild-among-stalls.md) | a rebuild among stalls could take twice as long | mended | `a_piece_that_waited_for_a_stopped_process_does_not_slow_it` | |
| [twins-1](twins-1-a-page-was-folded-twice.md) | a checkpoint that mended a twin could overwrite the checksums that still stood | mended | `a_checkpoint_that_mends_twins_leaves_the_standing_side_alone` | |
| [fold-1](fold-1-an-empty-segment-was-not-freed.md) | a bad twin, or a checkpoint at the wrong moment, kept a trimmed segment from being freed | mended | `a_segment_is_freed_unless_both_twins_of_its_page_are_damaged` | |
| [twins-2](twins-2-a-paused-source-slowed-its-askers.md) | a source that had paused slowed those who copied from it | mended | `an_answer_that_waited_for_a_lagging_source_does_not_slow_repair` | |
| [node2-3](node2-3-a-late-acknowledgement.md) | an acknowledgement that came after a salvage had its gateway refused for ever | mended | `so_is_one_whose_acknowledgement_of_that_write_comes_after_the_salvage` | |
| [node2-4](node2-4-a-scrub-and-a-lagging-node.md) | a scrub waited without end for a node that lagged | mended | `and_so_does_one_that_lags` | |
| [monitor2-1, monitor2-2](monitor2-1-lifting-a-stop.md) | a stop that had been lifted blocked a cold start, and a failed revocation lifted one | mended | `a_stop_that_has_been_lifted_holds_up_no_cold_start` | |
| [stalls2-1](stalls2-1-a-proof-outlived-its-write.md) | the proof of a write that had been given up stopped a healthy group | mended | `the_proof_of_a_write_that_was_given_up_stops_nobody` | |
| [stalls2-2, stalls2-3, stalls2-4](stalls2-2-a-gateways-claims-hindered-cures.md) | one gateway's claims hindered the cure of real faults | mended | `protocol/stalls.rs` | |
| [health-1](health-1-down-behind-a-full-link.md) | a live node behind a full link was declared down | mended | `a_node_whose_answers_are_only_late_is_not_declared_down` | |
| [health-2](health-2-a-new-leaders-first-verdict.md) | a new leader took up to 160 ms to drop a dead node | mended | `a_new_leader_drops_a_node_at_once_whatever_the_seed` | |
| [health-3b](health-3b-a-lossy-link-is-sometimes-felt.md) | a slightly lossy link was still felt in some runs | mended | `a_link_that_loses_one_packet_in_a_hundred_is_hidden_while_it_is_judged` | |
| [health-3](health-3-a-slightly-lossy-link.md) | a link that lost 1% was felt for up to 10 s and more | mended | `a_link_that_loses_one_packet_in_a_hundred_is_hidden_while_it_is_judged` | |
| [health-4](health-4-how-long-load-excuses.md) | load excused a sick disk for too long, and a hot node not long enough | mended | `one_busy_moment_does_not_excuse_a_lag_for_ever` | |
| [health-5](health-5-a-return-fills-a-narrow-link.md) | a node that returned was sent all that it had missed at once | mended | `a_node_that_returns_behind_a_narrow_link_is_not_felt` | |
| [own-8](own-8-the-onset-of-an-overload.md) | nothing bounded the onset of an overload | mended | `an_overload_waits_at_the_gateways_from_its_start` | |
| [own-8, and the slow disk on noisy hardware](ci-two-tests-that-tossed-a-coin.md) | two tests turned with any change of the dice | mended | `a_slow_disk_is_out_of_every_acting_set_within_50_ms_on_any_hardware` | |
| [stalls2-5](stalls2-5-a-proof-came-too-soon.md) | a gateway's proof kept a write from being taken back | mended | `a_gateway_that_remembers_the_write_does_not_keep_it_from_being_taken_back` | |
| [last-1](last-1-a-disk-that-garbled-its-reads.md) | a disk that garbled its reads for a while lost the last good copy | mended | `sim/tests/protocol/damage.rs` | |
| [seeds3-1](seeds3-1-a-copy-that-nobody-asked.md) | a block was called lost while a node that had been let go still had it | mended | `sim/tests/protocol/strays.rs` | |
| [seeds3-2](seeds3-2-one-slow-answer-kept-a-learner-out.md) | one slow answer kept a learner out for two minutes | mended | `one_slow_answer_of_a_member_does_not_make_a_joiner_or_a_write_wait_long` | |
| [seeds3-3](seeds3-3-the-check-ignored-the-tail.md) | the check of a damaged disk ignored its tail | mended | its seed | |
| [own-12](own-12-a-repair-hid-behind-its-own-lags.md) | a repair that made nodes lag was excused by those lags | mended | `one_lag_excuses_late_tenants_but_lags_that_follow_each_other_slow_repair` | |
| [seeds4-1](seeds4-1-the-check-trusted-an-unscrubbed-disk.md) | a seed failed because the check trusted a disk that nobody had scrubbed | mended | none by name | |
| [seeds4-3](seeds4-3-a-simulated-vm-never-showed-that-it-was-alive.md) | seeds failed because a simulated VM never showed that it was alive | mended | none by name | |
| [seeds4-4](seeds4-4-a-restore-left-a-deletion-half-done.md) | a restore left a deletion half done, so some nodes kept the volume for ever | mended | `a_volume_made_and_deleted_since_the_backup_is_freed_on_the_node_that_still_has_it` | |
| [seeds4-5](seeds4-5-the-operator-forced-a-replaced-vms-target.md) | the simulated operator forced the target of a replaced VM | mended | `no_target_is_forced_whose_source_an_unanswered_write_may_have_replaced` | |
| [seeds4-6](seeds4-6-the-operator-never-made-its-volume-again.md) | the simulated operator never made its volume again | mended | its seed | |
| [ci-5](ci-5-linux-raises-sigpipe.md) | Linux's NVMe host killed a reader with SIGPIPE | mended | `no_program_of_a_busy_linux_host_fails_when_its_gateway_is_killed` | |
| [cinder-1 to cinder-4](cinder-1-a-forced-off-host-came-back.md) | a host that Cinder had forced off wrote to the reverted volume, and smaller faults | mended | `a_host_that_cinder_has_migrated_from_evacuated_or_forced_off_never_writes_again` | |
| [clients-1](clients-1-a-busy-host-sent-no-keep-alive.md) | a busy NVMe host lost its controller for want of a keep-alive | mended | `a_host_need_not_begin_its_keep_alives_while_it_waits_for_answers` | |
| [clients-1b](clients-1b-a-queue-deeper-than-its-retries.md) | an NVMe host without multipath failed requests that waited minutes for a limit | mended | `nvme_limits.rs` | |
| [clients-3](clients-3-write-zeroes-never-ended.md) | write-zeroes over NVMe never ended on a limited volume | mended | `the_largest_write_zeroes_that_is_offered_ends_in_time_on_a_limited_volume` | |
| [clients-4](clients-4-a-reset-failed-the-hosts-sends.md) | a gateway's restart failed the writes of an NVMe host without multipath | mended | `a_gateway_that_stops_fails_no_send_of_its_host_and_writes_none_of_them` | |
| [ci-4](ci-4-the-stalled-node-was-no-member.md) | a test stalled a node that was lagging | mended | `but_takes_no_write_past_a_hung_disk` | |
| [health-6](health-6-the-onset-of-a-hot-chunk.md) | nodes that suddenly got all the load were sidelined | mended | `nodes_that_suddenly_get_all_the_load_are_not_sidelined` | |
| [monitor-5, promises-9, promises-11e](monitor-5-a-verdict-needs-a-second-opinion.md) | healthy nodes were sidelined for their load, their path to the leader or a cut | mended | `healthy.rs` | |
| [own-9, own-11](own-9-11-a-starved-fleet.md) | the leader made a fleet that was short of processors go backwards | mended | `starved.rs` | |
| [health2-1 to health2-3](health2-starvation-and-arrears.md) | a few sick nodes passed for a starved fleet, and some floods crowded out others | mended | `no_write_waits_many_times_as_long_as_the_rest` | |
| [promises-10](promises-10-a-sick-disk-came-back.md) | a disk that stayed sick was taken back, refilled and sidelined again | mended | `a_sick_disk_whose_copies_were_rebuilt_stays_out_until_it_is_readmitted` | |
| [promises-11b](promises-11b-one-copy-under-overload.md) | under overload, a group on one copy waited for half a minute | mended | `under_overload_a_second_fault_stops_no_group_for_long` | |
| [last copy](last-copy-a-repair-that-stopped.md) | its repair stopped for minutes, and its progress was thrown away | mended | `a_group_on_one_copy_is_not_braked_for_tenants_who_are_late` | |
| [ci-2](ci-2-the-scale-test-shared-its-processors.md) | the test of 48 nodes shared its processors with the simulator's, and a starved fleet gave no verdict on a slow disk | mended | `a_slow_disk_is_sidelined_though_the_fleet_is_starved` | |
| [verdicts-1](verdicts-1-starved-hosts-passed-for-slow-disks.md) | starved hosts passed for slow disks | mended | `starved_hosts_are_not_taken_for_slow_disks` | |
| [verdicts-2](verdicts-2-nodes-believe-a-gateways-figures.md) | a gateway that lied about its queues or its use held back others' volumes | mended | `a_gateway_that_lies_about_its_queues_does_not_hold_back_anothers_volume` | |
| [verdicts-3](verdicts-3-a-sudden-shortage.md) | a sudden shortage of processors has healthy nodes marked down | mended | `a_sudden_shortage_gets_nobody_marked_down` | |
| [verdicts-4](verdicts-4-disks-that-are-often-slow.md) | among idle disks that are all often slow, some are sidelined | mended | `idle_disks_whose_reads_are_all_as_often_slow_get_no_verdict` | |
| [core-1](core-1-a-stall-of-every-disk.md) | a stall of every disk sidelined whoever met it first | mended | `not_when_all_disks_stall_together` | |
| [core-2](core-2-probation-on-a-starved-fleet.md) | a slow disk passed its probation on a starved fleet | mended | `a_slow_disk_does_not_pass_its_probation_among_starved_hosts` | |
| [identity-1](identity-1-peers-kept-a-dead-address.md) | a node stayed unreachable after its address had changed | mended | `a_node_that_has_moved_is_found_though_its_old_host_refuses_every_datagram` | |
| [identity-2](identity-2-a-twin-ended-the-node.md) | a second process with a node's credential ended the one that served | mended | `a_twin_is_rejected_before_it_writes_to_its_disk_and_the_node_can_still_move` | |
| [identity-3](identity-3-a-renamed-machine-counted-twice.md) | a renamed machine held two copies of a group | mended | `a_renamed_machine_is_one_failure_domain_and_keeps_its_one_gateway` | |
| [identity-4](identity-4-machines-behind-nat-were-one.md) | machines with one address behind NAT were taken for one | mended | `machines_with_one_address_behind_nat_stay_apart_and_one_with_two_addresses_stays_one` | |
| [upgrade-1](upgrade-1-a-replaced-guest-was-let-in.md) | the step from release 0.2 let replaced guests in | mended | `replaced.sh` | |
| [hosts-1](hosts-1-a-healed-node-among-slower-disks.md) | a healed node was kept out when every disk had become slower | mended | `a_healed_disk_returns_though_every_disk_has_become_slower` | |
| [onset-1](onset-1-a-wave-of-drops.md) | an overload began with a wave of drops that took every node | mended | `a_volume_that_asks_for_less_than_its_share_does_not_wait_for_the_backlog` | |
| [onset-2](onset-2-the-brake-had-too-little-slack.md) | repair's brake had too little slack | mended | `a_flood_that_is_over_does_not_loosen_the_brake` | |
| [ci-3](ci-3-a-guest-panicked-as-it-booted.md) | a test's guest panicked as it booted | mended | none by name | |
| [ci-11](ci-11-a-paused-gateway-still-answered.md) | a test took a gateway for paused while its lanes still ran | mended | `nor_if_the_next_gateway_has_lost_the_last_ones_shared_memory` | |
| [room2-1, room2-2, room2-3](room2-1-flaws-in-keeping-room.md) | a primary could claim all of a learner's room, a flood outran the quotas, and roomy groups waited for dead monitors | mended | `protocol/full.rs` | |
| [final-1, consensus3-2](final-1-a-quota-from-an-earlier-absence.md) | a flood spent a quota that was left from an earlier absence | mended | `nor_one_that_is_left_from_an_earlier_absence_whether_or_not_the_monitors_answered_then` | |
| [again-1](again-1-a-flood-outran-the-leaders-answer.md) | a flood outran the quotas unless the leader answered at once | mended | `a_flood_does_not_outrun_the_quotas` | |
| [node-6, own-7](again-what-the-stricter-brake-costs.md) | what the stricter brake costs | mended | `a_node_that_returns_after_forty_seconds_is_clean_within_three` | |
| [checker2-1](checker2-1-advice-counted-on-a-stuck-node.md) | `ok-to-stop` counted on a node that the leader knew to be stuck | mended | `nor_is_a_member_whose_lag_waits_for_its_roll_call` | |
| [checker3-1, checker3-2, checker3-4, ledger-2](checker3-1-procedures-that-were-cut-short.md) | a restore, an `init` or a change of key could not be taken up again | mended | `operators/interrupted.rs` | |
| [steps-6, k-22](steps-6-a-stop-was-lost-in-a-reload.md) | a stop that came during a reload was lost | mended | `a_stop_that_comes_between_the_programs_is_done_afterwards` | |
| [record-1](record-1-zeroing-tore-a-block.md) | a long write-zeroes tore a block at each seam | mended | `each_block_of_a_long_command_is_written_by_one_request` | |
| [attach-19](attach-19-a-targets-write-held-up-its-source.md) | a target's waiting write held up its source's reads | mended | `a_write_that_waits_for_its_door_holds_back_only_the_clients_of_that_door` | |
| [fronts-3](fronts-3-a-wait-that-the-test-read-missed.md) | an NVMe host got errors from waits that the gateway's test read did not meet | mended | `a_host_whose_write_waited_for_a_migrations_source_is_held_until_that_has_gone` | |
| [leads-23, clients-1b](leads-23-a-reload-forgot-a-held-host.md) | reloads gave a limited NVMe host errors | mended | `what_a_host_left_waiting_for_its_limits_is_saved_up_for_after_a_reload_and_a_restart` | |
| [steps-1](steps-1-a-reload-let-a-late-write-land.md) | a reload let a dead client's write land on its successor's | mended | `a_successors_first_write_that_waits_out_a_reload_still_closes_the_older_connections` | |
| [steps-4](steps-4-a-reload-forgot-the-monitors.md) | a reload forgot the monitors | mended | `a_reload_finds_the_monitors_though_all_that_the_configuration_names_are_down` | |
| [steps-5](steps-5-a-reload-barred-a-reader.md) | a reload disconnected a reader, and barred its own gateway | mended | `readers_beside_an_attachment_may_stay_or_leave_in_a_reload_and_bar_nobody` | |
| [steps-10](steps-10-a-reload-failed-those-who-were-opening.md) | a reload failed the clients that were opening a volume | mended | `a_reload_waits_for_a_handshake_and_an_order_that_are_under_way` | |
| [snaps-3](snaps-3-a-backup-made-a-reload-drop-guests.md) | a reload dropped idle VMs if a backup had many changes open | mended | `a_backup_keeps_its_changes_and_nobody_is_dropped_because_saving_takes_long` | |
| [guards-12](guards-12-an-idle-client-blocked-the-control-socket.md) | an idle client blocked the control socket | mended | `idle_connections_to_the_control_socket_hold_up_no_order_and_prevent_no_reload` | |
| [leads-25](leads-25-a-snapshot-was-a-writable-vhost-disk.md) | a snapshot was a writable disk to a vhost guest | mended | `a_snapshot_is_offered_as_a_read_only_disk` | |
| [disks-5](disks-5-a-courier-ended-its-gateway.md) | a gateway with no descriptors left ended when a lane got busy | mended | `a_lane_that_has_no_descriptors_for_a_courier_goes_on_without_one` | |
| [steps-7](steps-7-a-gateway-swept-the-nodes-markers.md) | a gateway deleted the markers of the nodes on its machine | mended | `a_marker_is_kept_by_daemons_that_may_merely_be_unable_to_see_its_disk` | |
| [fronts-4](fronts-4-a-replugged-vhost-disk-was-dropped.md) | a vhost disk that was plugged in again on its old socket was dropped | mended | `a_disk_that_is_plugged_in_again_on_its_old_socket_is_served` | |
| [record-3](record-3-a-vhost-write-landed-twice.md) | after a gateway's crash, a vhost guest's write landed a second time | mended | `an_owed_write_that_has_taken_effect_is_not_done_again_after_a_crash` | |
| [clients1-9](clients1-9-a-refused-discard-was-half-done.md) | an NVMe discard that was refused was half done | mended | `a_discard_with_one_range_past_the_end_changes_nothing` | |
| [steps-11](steps-11-a-reload-doubted-every-shared-writer.md) | behind a proxy, a reload disconnected every writer of a shared volume | mended | `behind_a_proxy_a_shared_volumes_writer_outlives_a_reload_unless_a_newcomer_comes_meanwhile` | |
| [guards-11](guards-11-lists-of-changes-filled-a-gateway.md) | `ballast:changed:` filled a gateway's memory | mended | `equal_lists_take_room_once_and_a_volume_leaves_room_for_others` | |
| [path-1](path-1-block-status-of-a-clone-flooded-the-nodes.md) | block status of a clone with scattered writes flooded the nodes | mended | `the_status_of_a_clone_with_scattered_writes_asks_its_parent_once` | |
| [leads-20](leads-20-a-limit-froze-a-pausing-qemu.md) | pausing a limited vhost guest froze its QEMU | mended | `a_limited_guests_queue_stops_at_once_and_takes_no_more_until_the_debt_is_paid` | |
| [reload-1](reload-1-a-starting-vm-was-never-told-its-size.md) | a vhost guest that started during a reload hung for ever | mended | `a_front_end_that_waits_for_the_size_is_told_before_its_device_is_saved` | |
| [tools1-4](tools1-4-a-resized-volume-opened-at-its-old-size.md) | a client that connected after a resize got the old size | mended | `a_client_that_connects_after_a_resize_has_returned_gets_the_new_size` | |
| [snaps-2](snaps-2-deleting-clones-stopped-the-monitors.md) | deleting clones of a much-cloned volume stopped the monitors | mended | `a_plan_for_very_many_views_is_made_at_once` | |
| [mons-6](mons-6-usage-questions-shut-out-other-commands.md) | abandoned `volume usage` questions shut out other commands | mended | `questions_that_wait_for_stalled_groups_are_all_answered_and_keep_no_order_out` | |
| [disks-2](disks-2-a-full-file-system-ended-the-monitors.md) | a full file system ended the monitors, so no volume could be deleted | mended | `a_monitor_whose_file_system_is_full_goes_on_taking_orders` | |
| [leads-19](leads-19-an-import-could-not-be-undone.md) | after 4,095 rollbacks, an import that was cut short could not be undone | mended | `an_import_that_could_not_be_undone_is_refused` | |
| [mends2-1](mends2-1-a-rehearsal-looked-like-a-copy.md) | the reset of an NVMe source spoilt its migration | mended | `a_survey_is_not_taken_for_a_source_that_copies_its_disk` | |
| [mends2-3](mends2-3-going-back-dropped-a-backup.md) | a reload back to release 0.3 dropped a backup | mended | `release_0_3_gets_a_sessions_changes_in_its_state` | |
| [checker3-3](checker3-3-a-policy-for-reads.md) | the libvirt hook took an NBD disk whose reads would fail | mended | `an_nbd_disk_that_does_not_reconnect_must_pause_its_guest_for_reads_too` | |
| [node-6, own-7](node-6-own-7-the-brake-rested-above-the-promise.md) | repair's brake rested above the promise; own-7 is narrowed to weak disks near their limit, and stalls | mended | `promise_five.rs` | |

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

The fixes of 0.4 were measured with `--nodes 9 --size 64M --duration 8s --warm-up 2s`, four runs of each build in turn, without LTO. The median peak was 3.7% lower on 9826788d and 3.6% lower on a8ab3f69, each time below the range of 0.3's runs.
A whole run, with its set-up, takes about a second longer. Which fix costs that has not been traced, and vhost and NVMe were not measured.

| small requests a second, at the peak | 62589170 | that commit |
| --- | --- | --- |
| 9826788d | 180,954; 171,407; 170,856; 180,246 | 171,048; 167,459; 167,209; 172,019 |
| a8ab3f69 | 186,871; 180,914; 183,750; 187,440 | 178,193; 171,321; 179,042; 196,125 |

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
| [users-1](users-1-a-mistyped-detach-read-as-a-real-one.md) | a mistyped `detach` read as a real one | mended | `a_mistyped_detach_says_that_it_has_ended_nothing_and_who_holds_the_volume` | |
| [users-3](users-3-the-api-dropped-unknown-fields.md) | the API dropped fields that it did not know | mended | `the_api_refuses_a_field_that_it_does_not_know_and_every_refusal_is_json` | |
| [users-5](users-5-a-deleted-images-space-was-in-no-report.md) | a deleted image's space was in no volume's usage | mended | `a_clone_counts_what_it_reads_from_its_image_as_shared_even_once_that_is_deleted` | |
