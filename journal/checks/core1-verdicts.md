# Verdicts on commit 62589170

The 195 rows cover P1 to P136 and N1 to N94. In these runs 14 were broken, 128 held, and 53 were not checked. The finds are in [core1.md](core1.md).
"Held" means only that these runs did not break the promise. A count of one or two is a spot check, and it may not cover every clause.

**65 of the rows that held have known open bugs**, so those promises are not kept. The last column lists the open reports that cite each row, and was mostly gathered by a search of their text.
Their scripts were not run again, and the storms left out their exact triggers (`KNOWN=1`). The kinds of request and fault behind them were in the storms:
zeroings, migrations, sharing, vhost, gateways' crashes and reloads, old disks and power cuts.

| id | promise | verdict in these runs | known open bugs |
| --- | --- | --- | --- |
| P1 | A write is acknowledged only once every acting member has it durably. | held (26 checks) |  |
| P2 | No group accepts writes with fewer than two copies. | held (25 checks) |  |
| P5 | A group that cannot reach two replicas stalls or errs. | held (25 checks) |  |
| P3 | Each block is linearizable across failover and rebalance. | **broken:** core1-1; otherwise held (3,217,088 answers under 863 faults) | leads-13, leaves-1, leaves-3, record-1, record-2, rescue-2, snaps-1, record-6 |
| P4 | One crash, pause or cut loses no acknowledged data. | held (3,217,088 answers) |  |
| P6 | Checksums hold end to end, and no corrupt or stale copy is served. | held (2,234 spoilt blocks in recorded runs, and 5,538 spoilt copies in 8 other runs) |  |
| P7 | Corrupt or stale copies are detected and repaired. | held (758,030 checks) | disks-3 |
| P8 | Repair and rebalance keep p99 within twice its baseline. | not checked: latency cannot be judged on a shared machine | busy-3, busy-5, busy-6, busy-7, busy-10 |
| P9, P48 | Repair completes under load, lags and restarts. | held (35 waits for clean groups, under light load) | busy-1, busy-9 |
| P10 | Repair adapts to load and mends one-copy groups first. | held (1 check; adapting to load not checked) | busy-4 |
| P11 | A slow disk is detected and isolated. | held (1 check) | busy-7, busy-8 |
| P12 | Isolation does not flap. | held (1 check) |  |
| P13 | A node paused for 40 s in mid-rebalance serves nothing stale. | held (48,988 checks) |  |
| P14 | Groups lie deterministically in three failure domains. | held (698 checks) | daily-3, leads-29, leaves-2 |
| P15 | Every replica fences out older epochs. | held (3,217,088 answers, with 100 pauses, 110 cuts and 719,300 late datagrams; judged by the answers alone) |  |
| P16 | The monitors agree on maps whose epochs only rise. | held (1,974 checks) |  |
| P17 | Killing, pausing, cutting or restarting costs only time. | **broken:** one hang in one storm, which looks like attach-3; otherwise held (252 checks) | attach-3, mons-1, record-4, rescue-2, snaps-2, snaps-6 |
| P18 | A node with an old or empty disk catches up before it answers. | held (3,394 checks) | leads-13, leaves-1, leaves-3, rescue-5, rescue-20, record-6 |
| P19 | So does a monitor, before it votes. | held (4 checks, and 2 damaged state files) | leads-14 |
| N1 | Confirmed or irreplaceable data is never lost. | **broken:** core1-1; otherwise held (3,217,088 answers; keys not checked) | disks-1, rescue-2, rescue-9, rescue-12, steps-8 |
| N2 | Whatever 0.2 or this commit stored opens whole in every later release. | held (2,048 blocks; 0.2's backups and streams not checked) |  |
| N3 | A script that follows this commit's documents keeps working. | not checked: no run was aimed at it |  |
| P20 | Requests wait; only bad requests, fullness and lost blocks give errors. | held (3,217,088 answers) | attach-18, daily-1, disks-4, fronts-3, fronts-4, leads-23, snaps-6 |
| P21, P22 | Partial and spanning writes are atomic per block. | held (671,086 partial and 809,104 spanning requests) | record-1 |
| P23 | Trimmed ranges read as zeroes. | held (193,616 trims and zeroings) |  |
| P24, P25 | Block status is exact, and `NO_HOLE` keeps space. | held (91,317 block statuses) | path-3 |
| P26 | A retried write takes effect once. | held (3,217,088 answers) | record-3 |
| P27 | A write reported as failed never lands later. | held (4,330 checks) |  |
| P28 | A departed client's write never lands on a later client's. | held (13,021 unanswered requests, without a tunnel) | leads-8, steps-1, record-5 |
| P29 | A private volume opens on one gateway at a time. | held (1 check) | field-4, rescue-7 |
| P30 | A shared volume is linearizable across gateways. | held (567,664 answers) | leads-3, record-2, record-3 |
| P31 | No block shows another tenant's bytes. | held (22,528 checks) | fronts-2, rescue-1 |
| P32 | A bad request gets its own error and harms nothing. | held (6 checks) |  |
| P33 | A stalled group holds up no other group. | held (520 checks) | record-7 |
| P34 | NVMe and vhost keep these promises across a gateway's restart. | held (740,014 answers over NVMe and 460,547 over vhost) | fronts-3, leads-22, leads-23, record-3 |
| P104 | An NVMe host's new controller ends its old one, and bad digests write nothing. | held (740,014 answers; digests not checked) |  |
| P105 | A vhost request is answered once, whatever the guest does to its memory. | held (460,547 answers; changes to memory not checked) |  |
| P35, P37 | Groups outlive one dead, paused or hung node, disk or domain. | held (100,861 answers during single faults) | daily-1, snaps-2 |
| P36 | Every single cut ends in service while it lasts. | held (100,860 answers during single faults) |  |
| P38 | One failed monitor stops neither I/O, failover nor commands. | held (100,863 checks during single faults) | mons-1, mons-5, mons-9, steps-4 |
| P39 | Open volumes work with every monitor down. | held (2,039 checks) | attach-10 |
| P40 | A silent gateway's volume is taken in about 5 s. | held (1 check) |  |
| P41, P121 | A lone survivor makes a second copy without standing still. | **broken:** core1-7; otherwise held (2 checks) | busy-1, rescue-13 |
| P42 | Killed or cleanly stopped members go on without a third. | **broken:** the hang under P17; otherwise held (22 checks) | steps-7 |
| P43 | No timer trades data for service. | held (40 checks) | leads-13, leaves-1, rescue-5, record-6 |
| P44 | Commands are never stale, and fail within 10 s without a quorum. | held (14 checks) | mons-4, mons-6, mons-9, snaps-2 |
| P45, P109 | Bad datagrams and differing clocks cost only time. | held (148 faults of late datagrams, 11 of garbling or noise, and 8 of clocks) | leads-4 |
| P46 | No daemon ends by itself. | held (3,399 checks) | disks-2, disks-5 |
| P47 | A node absent for `rebuild-after` is rebuilt. | held (1 check) |  |
| P49, P96 | Returns, additions and removals move only what they must. | held (6 returns; additions and removals not checked) | busy-3 |
| P50, P51 | Drains, additions and splits run online, or are refused with reasons. | held (51 drains, 44 additions and 6 splits) | rescue-19, daily-1, daily-2 |
| P52, P53 | A full cluster refuses only new space, and still repairs. | held (26,140 checks) | daily-1, disks-6, path-2, path-3 |
| P54, P94 | Volumes are thin, and deletes and trims free space. | held (2 checks) | leads-26, daily-8, path-2 |
| P55, P56 | Any good copy of a block is used, or waited for. | held (81 checks, and 28,376 answers with two of three copies spoilt) | disks-4, rescue-12 |
| P57 | A lost block alone gives EIO, and a write heals it. | **broken:** core1-5; otherwise held (66 checks) | leads-30 |
| P58, P59 | Scrubs count and mend all damage, the store's records included. | held (758,029 checks) |  |
| P122 | An old copy is served only after `accept-old`, and only for lost blocks. | **broken:** core1-3, core1-6; otherwise held (3 checks) |  |
| P60, P61, P107 | No node is sidelined for load, a crash, a cut or one accuser's word. | held (1 check; load and accusers not checked) | busy-2 |
| P62, P63 | Recovered nodes return unaided, and groups keep two members. | held (27 checks) |  |
| P64, P65, P95 | Overload and floods cost only time, and limits hold. | held (1,000 answers under a limit; overload not checked) | mons-6, path-1 |
| P110 | A fleet of 1,500 nodes holds 60,000 open volumes. | not checked: it needs a large fleet | snaps-2 |
| N4 | `scrub --wait` fails if a holder stayed out. | held (1 check) |  |
| N5 | A node with a lost block's possible copy keeps it through a drain. | held (2 checks) |  |
| P136 | A laggard acts again only with every acknowledged write. | held (8 double stalls, a sole copy that supplied 1,024 blocks, and 10,799 short stalls) |  |
| P108 | No node alters the map or stops the monitors. | not checked: credentials and guards are outside the core |  |
| N6 | A leave is committed before anything is acknowledged without that node. | held (5 checks) |  |
| N7 | One member at most is out, of three only, and a short leave moves no data. | held (6 checks) |  |
| N8 | After consenting, a primary commits nothing without the returner, until a second leave frees it. | held (8 double stalls, with a worst wait of 0.24 s) |  |
| N9 | Peers pass on steps, so a missed change needs no monitor. | held (1 check) |  |
| P112 | An export works until its attachment ends, and never after. | held (1 check) | attach-16, attach-20, leads-9, leads-10, leads-21, leads-24 |
| P113 | A holder always gets the same export, and another's is ended only by force. | held (784 checks) | attach-7, attach-9, k-17, leads-10 |
| P114 | Only one side of a migration can write. | held (431 migrations that ended in six ways; judged by the answers alone) | attach-1, attach-12, attach-19, k-17, leads-1, leads-2, leads-3, leads-6, leads-18, leads-21 |
| P135 | No copy of what the source read, and no older saved image, takes the volume. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-2, attach-15, attach-23, leads-1, leads-4, leads-5, leads-6, steps-2 |
| P115 | A gateway that lost a client is barred once the volume changes elsewhere. | held (15 checks) | attach-13, fronts-1, leads-7, leads-8, leads-11, leads-12, leads-15, rescue-4 |
| P116 | A guest whose volume is unchanged is served again. | held (1 check) | attach-9 |
| P117 | `status` and `events` name a stale VM. | held (1 check) |  |
| P127 | An export's newer writer closes its older connections. | held (2 checks) | steps-1 |
| N10 | A plain `attach` is refused on an open or attached private volume. | held (59 checks) | rescue-7 |
| N11 | `attach --force` also cuts off bare-name clients, readers included. | held (364 replacements; bare-name clients not checked) |  |
| N12 | Under a stalled group, `detach` fails but has ended the attachment; it succeeds only once no write can land. | held (3 checks) |  |
| N13 | An attachment belongs to its first gateway. | held (55 checks) | field-4 |
| N14 | An attached volume's bare name is read-only, unless shared; sharing allows 64 attachments. | held (57 checks) | attach-9, rescue-7 |
| N15 | An attachment blocks rename and import, and unforced rollback and delete. | held (169 checks) |  |
| N16 | A target's first write follows the six-row table; zeroes and trims always wait. | held (797 migrations, in that only one side wrote; the waits not checked) | attach-8, fronts-3, leads-1, leads-6, leads-18, steps-3 |
| N17 | A restore replays 2,048 attachment changes, and suspends what it cannot vouch for. | held (1 replay; suspension not checked) | attach-16, rescue-7 |
| N18 | Bars outlive volumes and restores, follow `unshare`, and never touch attachments. | not checked: bars and reloads of gateways are outside the core | attach-22, rescue-4 |
| N19 | A bar lifts itself once the lost client has provably ended, and a reload loses nobody. | not checked: bars and reloads of gateways are outside the core | fronts-1, steps-5 |
| P83 | VMs migrate live under QEMU, libvirt and Cinder. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-3, attach-11, field-7, leads-2, leads-20, steps-3 |
| P106 | The hook refuses fragile disks, and Cinder covers a volume's life. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | field-2, field-7, field-8, leads-27 |
| P128 | Both attach unasked, and a silent hypervisor's domain starts elsewhere. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-7, attach-13, field-1, field-3, guards-12, leads-5, leads-7, leads-9, leads-27 |
| P82, P123 | Volumes grow online, and serial numbers are distinct and stable. | held (9,062 checks; serial numbers not checked) |  |
| N20 | The hook refuses a volume that another live domain has, and needs no admin credential. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-7, attach-21 |
| N21 | Autostarted domains wait up to half an hour for the cluster. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N22 | A stopped domain is detached, later if gateway or monitors are away. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-4, attach-14 |
| N23 | A saved domain is refused once its volume was written, rolled back or used. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-2, attach-4, attach-5, attach-6, attach-14, attach-17, steps-2 |
| N24 | A failed, cancelled or disk-copying migration leaves the volume with the source. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-1, attach-17 |
| N25 | A replaced VM never writes, even if migrated. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | attach-13, attach-15 |
| N26 | The hook follows links and loopback, and refuses outside addresses and `<qemu:commandline>`. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N27 | Keepers let a guest pause, reboot or migrate while its gateway is down. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N28 | An NVMe attachment serves only its own host; `disallow` cuts that host and ends it. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N29 | Stalls, limits and a killed gateway fail no NVMe program. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | fronts-3 |
| N30 | Discovery lists a host's usable names, `connect-all` works, and secrets change without reload. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N31 | Cinder detaches only when a host's last instance leaves, and that host never writes again. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | field-1, field-5, field-6 |
| N32 | `extend` returns only once the gateway knows the size, or fails in 15 s. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N33 | Cinder's QoS becomes limits, deep clones are flattened first, and capacity equals `df`. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N34 | A volume attached by the 0.2.0 driver keeps working, and gains an attachment when moved. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| P67, P72, P92 | A snapshot is one unchanging, read-only moment, or fails within 6.5 s. | held (4,858 images of snapshots) | snaps-5, leads-31, leads-25 |
| P68, P69, P73 | Clones and rollbacks equal their snapshot, and deletions change no other view. | held (986,208 answers from clones) | leads-14 |
| P70 | A diff covers every change. | held (146,822 checks) |  |
| P71 | A stream imports exactly, or is refused and undone. | held (156,761 checks) | leads-19 |
| P93, P125 | An increment needs its verified, unchanged base, unless given `--by-name`. | held (156,673 checks) |  |
| P91 | Nothing open is deleted or rolled back unforced. | held (114 checks) | leads-24, mons-7 |
| P119 | No container is imported as a raw disk. | held (1 check) | field-9, leads-16 |
| P79, P103 | After a restore, volumes read as they last did, or it refuses. | held (3,072 checks) | rescue-1, rescue-3, rescue-5, rescue-20, leads-14 |
| N35 | `monitor backup` replaces no foreign, later or unsound file. | held (1 check) | rescue-9 |
| N36 | `import`, `export` and `bench` refuse another cluster's gateway; `bench` overwrites only when told. | held (1 check) |  |
| P77, P102 | Upgrades roll and are reversible until `finish`, which waits for every daemon. | not checked: upgrades and packaging are outside the core |  |
| P126 | A 0.2.0 cluster opens whole, even through a power cut. | held (2,048 checks) |  |
| P76, P101 | Stops are graceful, and a reload keeps guests or changes nothing. | held (49 checks) | attach-3, attach-7, leads-23, record-4, snaps-3, steps-3, steps-4, steps-5, steps-6, steps-10, steps-11 |
| P74, P98, P99 | `ballast up` brings back the same cluster from its disks. | held (1,024 checks) | steps-9 |
| P75, P80 | `ok-to-stop`, maintenance, `declare-lost` and `salvage` do as they say. | held (2 checks) | mons-5, rescue-6, rescue-11, rescue-13 |
| P78, P134 | Monitors are replaced or moved online, and narrow ports take nobody out. | held (3 removals of the leader and 1 move; narrow ports not checked) | mons-2, mons-5 |
| P81, P100 | Joins repeat safely, and no foreign disk is erased. | held (a disk in use, and another node's disk) |  |
| P84, P97 | Retried orders act once; failures exit non-zero; `--json` prints one value. | **broken:** core1-6; otherwise held (a spot check) | mons-1, mons-3, mons-4, snaps-4, leads-30 |
| P118 | A node's twin ends nobody, and a moved node is found. | not checked: no run was aimed at it | field-4, leaves-2 |
| P120 | One machine is one failure domain under any name. | not checked: no run was aimed at it | leads-29 |
| P124 | A cluster without nodes answers nothing about volumes. | not checked: no run was aimed at it | leads-17 |
| N37 | Nothing is converted before a majority of monitors run 0.3. | not checked: upgrades and packaging are outside the core |  |
| N38 | Crashed, degraded or rebuilding clusters convert, and absent members catch up later. | held (1,025 checks) |  |
| N39 | Backups, inventories, streams, credentials, tokens and configurations from 0.2 work. | not checked: upgrades and packaging are outside the core |  |
| N40 | Reconnecting guests only pause during that step, and replaced ones stay out. | held (1,024 checks) | leads-11, leads-15 |
| N41 | Refused formats are left unchanged, and installing or purging the package touches no data. | not checked: upgrades and packaging are outside the core |  |
| N42 | A reload's attempts pause guests for 0.4 s, the last for 0.9 s. | not checked: latency cannot be judged on a shared machine | snaps-3 |
| N43 | A moved monitor tells the others, and daemons follow it or reread `[monitors]` without restarting. | held (1 moved monitor) |  |
| N44 | A monitor whose `listen` disagrees with its line refuses to start; a sole or needed one is not removed or revoked. | held (2 refusals) | mons-2 |
| N45 | Monitors that lost their state found no second cluster. | held (1 check) |  |
| N46 | `NAME#ID` means only that volume, creation is all or none, and orders from before a restore are refused. | held (1 check) | mons-8 |
| P66 | `status` tells the truth, and its advice works. | **broken:** core1-5; otherwise held (2 checks) | attach-3, busy-7, daily-5, disks-3, disks-6, field-4, leads-30, mons-1, mons-6, rescue-8, snaps-6, steps-3 |
| P111 | The dashboard only reads, and every query has its metrics. | not checked: dashboards, alerts and histories are outside the core |  |
| P130 | Each alert fires for its own fault, once, and none for maintenance. | not checked: dashboards, alerts and histories are outside the core | daily-5, daily-6 |
| P129 | What `df` calls free can be written. | held (1 check: 90% of the figure was written, which X66 allows) | daily-1 |
| P131 | Every order carried out is recorded with its giver. | held (2 checks) | daily-7 |
| P132 | `volume explain` names a slow spell's cause, or says unknown. | not checked: dashboards, alerts and histories are outside the core |  |
| P85, P86 | Only admins change things, and gateways and hosts reach only their grants. | held (2 opens against a grant; admins not checked) |  |
| P87, P88, P89 | Links, tokens and listeners admit only valid credentials. | not checked: credentials and guards are outside the core | guards-1, guards-4, guards-2, guards-15, guards-9, guards-8 |
| P90 | No one party crashes a daemon or shuts others out. | not checked: credentials and guards are outside the core | disks-5, guards-7, guards-11, guards-12 |
| P133 | A revoked gateway says so, and can be reinstated. | not checked: credentials and guards are outside the core | guards-6, mons-3 |
| N47 | `health` exits 0 only with three copies, 3 if degraded, 1 if failing, 2 on misuse. | held (3 checks) | daily-5, disks-3, rescue-8 |
| N48 | `status`, `health`, alerts and Cinder share `df`'s figure, whose "after a loss" is true. | not checked: dashboards, alerts and histories are outside the core | daily-2, daily-4 |
| N49 | Small clusters fill at the tabled percentages, keeping room for two deaths. | held (four nodes were full at 73%, and took 770 overwrites after two deaths; other sizes not checked) |  |
| N50 | A day of latency history outlives reload, restart and migration. | not checked: dashboards, alerts and histories are outside the core |  |
| N51 | Other latency figures leave out a volume's own limit. | not checked: dashboards, alerts and histories are outside the core |  |
| N52 | Events filter by name, time and giver, and keep 65,536 orders apart from 4,096 verdicts. | not checked: dashboards, alerts and histories are outside the core | daily-7 |
| N53 | `status` shows requests that have waited 2 s, and its advice ends the wait. | held (1 check) |  |
| N54 | Daemons renew their credentials, and `renew-daemons` fails unless all running ones did. | not checked: credentials and guards are outside the core | mons-1 |
| N55 | Revoking a name covers renewals, and an admin's ends all tokens; removal revokes a node. | not checked: credentials and guards are outside the core | guards-5 |
| N56 | `recover-admin`, reissue to a reinstalled machine and interrupted key replacements all work. | not checked: credentials and guards are outside the core | guards-13, mons-1 |
| N57 | `volume export` writes a volume as it is now, even while open, and `volume import` restores it. No page mentions either. | held (83 checks) | daily-8, leads-28 |
| N58 | `volume confirm --holder` confirms only that holder. | not checked: no run was aimed at it |  |
| N59 | `node remove` takes only empty or lost nodes, and `monitor restore` only an empty directory. | held (2 removals, and 1 restore into a directory that was not empty) | rescue-18 |
| N60 | `credential reinstate` revives only the latest credential. | not checked: credentials and guards are outside the core | mons-3 |
| N61 | After `vhost remove`, a connected guest stays but cannot reconnect. | held (1 check) |  |
| N62 | Changing `failure-domain` moves data, and copies stay apart meanwhile. | held (128 placements) |  |
| N63 | `join --dry-run` and `daemon gateway --check` change nothing, and `verify --watch` touches only its own volumes. | held (`verify --watch` once; the other two not checked) |  |
| N64 | No write is lost unnoticed while one disk that acknowledged it has not gone back. | **broken:** core1-1; otherwise held (48 power cuts of all hosts with one or two old disks, and 1 aimed check) | leaves-3 |
| N65 | A group that went back refuses to serve while anything remembers better. | **broken:** core1-2; otherwise held (with the monitors' mark, and with all three markers while the monitors stayed up) |  |
| N66 | A gateway's proofs outlive its reload or crash. | held (a crash, a reload and a deposit, once each) | leads-13, leaves-1 |
| N67 | Monitors that all went back answer nothing until they are restored. | held (2 checks) |  |
| N68 | Repair never destroys the last good copy, and damage is remembered. | **broken:** core1-3; otherwise held (damage was remembered across a restart, and a block came back with a node that had been declared lost) | rescue-12 |
| N69 | A block on which two copies disagree waits for the third. | not checked: no fault was found that makes two copies disagree while both pass their checksums |  |
| N70 | `declare-lost` refuses the living, and gives up only what it must. | held (each part once) |  |
| N71 | `node remove` refuses a node with a last copy. | held (3 checks) |  |
| N72 | `status` lists the likeliest node to salvage first. | **broken:** core1-4 |  |
| N73 | `accept-old` fails only as described, needs every holder, and can be repeated. | **broken:** core1-3, core1-6; otherwise held (a holder down, a repeat, and all copies damaged, once each) |  |
| N74 | A lost block holds up a flattening, or stays lost in the clone. | held (5 checks) |  |
| N75 | A restore makes recent deletions, flattenings, rollbacks and the like again. | held (a deletion, flattening, rollback, resize and rename, once each; imports and upgrades not checked) | leads-14, rescue-1 |
| N76 | A restore refuses a foreign or superseded backup. | held (a newer backup was refused once; the other refusals not checked) |  |
| N77 | A volume is closed during an import, and after a killed one. | held (during an import, after a killed one, and once freed) |  |
| N78 | A volume never shrinks, and `export --from` refuses a larger base. | held (2 checks) |  |
| N79 | No earlier pass alters a snapshot. | held (1 check) |  |
| N80 | A vhost guest never gets another volume of the same name. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core | fronts-2 |
| N81 | A vhost guest's pages are not stale after a migration. | not checked: it needs QEMU, libvirt, Cinder or an NVMe host, which are outside the core |  |
| N82 | A stopping gateway waits for migrations, then ends within 3 s. | held (1 idle stop; migrations not checked) |  |
| N83 | With `behind-proxy`, only the newest client writes. | held (2 checks) |  |
| N84 | A shared volume opens only once older writes are done. | held (a silent holder was ended in 4.8 s; the case of 20 s not checked) |  |
| N85 | An open attachment needs no monitor. | held (1 check) | attach-10 |
| N86 | A forced `attach` warns if a whole group has restarted. | held (1 check) |  |
| N87 | A group that makes no progress is changed, and a gateway's word moves no data. | held (1 cut between gateway and primary, with nothing copied) |  |
| N88 | Reads avoid a slow member before any verdict. | held (400 prompt reads with the monitors paused; the 5% not measured) |  |
| N89 | A node writes nothing until it is told that it is a member, and formats no other drive. | held (no write without monitors, once; drives not checked) |  |
| N90 | Maintenance and drains say truly when they are done. | held (4 checks) | rescue-13, rescue-19 |
| N91 | A full file system under sparse disks is reported, and deletion frees it. | not checked: no run was aimed at it | disks-2 |
| N92 | `monitor remove` answers only once the others can do without it. | held (3 removals of the leader) |  |
| N93 | A reload uses the files that it checked. | not checked: bars and reloads of gateways are outside the core |  |
| N94 | The measuring tools fail on a wrong answer. | held (`bench` failed against 4 faulty servers and passed an honest one; `verify` and the scoreboard not checked) |  |
