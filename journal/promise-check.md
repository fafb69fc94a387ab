# Checking the promises from outside

The check is written apart from the system, from its documents alone, and sees it only through NBD, vhost-user-blk, the command
line and `cluster.json`. There are two, which share no code. *Scenarios* belong to `ballast verify`, and
[guarantees.md](../docs/concepts/guarantees.md) gives those for each promise. *Plays* use libnbd
and a judge of their own, and have since become the scenarios of `crates/verify/second_client`. Every play ends with all read back, a scrub, and no panic in any log.

## The checks of 0.4

Each of [the independent checks](checks/README.md) has its own page and verdicts. The last three, of 37bc1576, found 11 bugs between them, which broke 18 of the 230 rows. All are mended but core4-4, and what is left of tools4-4.
Their record of 4.1 million answers had no wrong byte. Sixty rows had no run on that commit, and all but nine of those had one on b527a7a2. [Another check](checks/rows4.md) then tried seven of the nine.
After the last fixes, we ran [core4](checks/core4.md)'s recorder and checker again, unchanged, on d91fd54d. In 40 runs with 938,126 answers, its only complaint was core4-4, which is open.
[A later check](checks/core5.md) ran them on the same program with a new seed, and none of its 665,491 answers was wrong. The fixes that came after d91fd54d have had only CI's fault scenarios.
No independent check of 0.4 has a verdict on P8, P95, P108, P110 or N69. They need a quiet machine, a large fleet, or a node that lies.

## The thirteenth check: leaves, signed steps and the request's path

Each redesign was read by someone who had written none of it, before it landed. No reading found a way to lose a write. These were the chief findings, all by reading:

| design | what was found |
| --- | --- |
| leaves | A report that a group needed mending outlived its interval, and nobody asked again, so the group could stay degraded for ever. A return's pins were charged to nobody. |
| whole maps from the leader | One node could draw a hundred maps a second, and three such would starve every gateway of its map. |
| the store's skipped turns | A debug build still did the work that a release skips, so its tests could not show a missed wake-up that makes no I/O. |
| a migration's first write | A copier that has read from elsewhere still wins against an idle source, so X36 stays. |
| detection on the nodes | Pongs that nobody had asked for let one node get any other sidelined. A leader whose own cut had just ended would declare every slower node dead. Cuts were made on the accuser's own timing. |
| fronts, and placement on the planner | A clock that stands still let an old pong pass a new roll call. An outdated placement could put two copies in one domain. |
| repair's new brake | One slow source lifted every destination's limit. A node that filled at full depth refused the log. |

Five new scenarios, `laggard*`, try what the models of leaves leave out: orders, splits, restores and two old disks. They pass on `7c67ab9b` too.
`laggard-and-two-rewound` first failed on both builds, through its own fault: it gave an order to a tenant that was rightly waiting for a stalled group. It now gives that order earlier, and demands the same.

These were played with seed 1, on debug builds and four crowded cores.

| build | what was played | result |
| --- | --- | --- |
| leaves alone | 13 scenarios of lags, power cuts, rot and old disks | all passed |
| leaves, signed steps and shared lanes | 16 of cuts, lost monitors, monitors that went back, and restores | all passed |
| the same | the first 80 of 98 reproducers of older bugs | no mended bug was back. As before, guests-8b showed (X32), three were skipped, and store-4, vms-2 and operator-11 no longer fit the program |

**The whole check** was played on `c48b1bc6`, and after two more fixes on `ddbf553a`. Both had seed 1, groups of 3 GiB, a release build without LTO, and 32 quiet cores.
**All 126 scenarios passed both times,** with 14.4 and 15.0 million answers and none wrong. `big-groups` now passes. They cover 96 rows, and the other 40 have only tests, P8 and P110 among them.
On `c48b1bc6` eight scenarios also passed on six or eight cores each. Whether a courier ran in them was not recorded.

Of the 98 reproducers, on `ddbf553a`, 84 did not show their bug, and guests-8b did. Three were skipped, and four could not set themselves up: the three above, and operator-10, which failed at `sgdisk`.
Six had not ended after 230 s, and gave no verdict: monitor-4b, operator-5, promises-9, promises-10, quorum-2 and vms-7.

**At 1,500 nodes P60 and P110 are broken.** In one run of `bench/shape steady lags rack` on `c48b1bc6`, ten healthy nodes were sidelined with no fault, and two were marked down among stalls. No request failed, so [an earlier load's failure](news.md) stays unexplained.
The loss of a rack made a request wait 8.2 s. On `7c67ab9b` it was 14.0 s, in one run in which the rack came straight after the start.

A story confirmed an older breach of P20 and P56: a block that two members dispute gave EIO while the third lagged.

**A gap in the check itself.** A scenario has four cores, and there a gateway has one lane and no courier. `--jobs 4` on 32 cores gives it two lanes, and `--jobs 5` allows a courier.

**Changed tests.** The changes that leaves, signed steps, the planner and the alerts made to existing tests were read. One had been loosened: `Script::take_back` no longer demanded that a lag ends. It now demands that within 20 ms.
Seed 62500000254 failed because its operator forced in the target of a replaced VM, after Ballast had refused that target's write. The trace bears this out. Its operator no longer makes such a migration by hand, so the seeds have lost that refusal too.

## The twelfth check: one command, kept in the repository

**The problem.** The eleventh check's 109 plays were never committed, so nobody could repeat it. And every check so far had passed `7c67ab9b`, in which the repair of a last copy stops for minutes, a twin ends the real node,
and a replaced VM writes again. Their groups held a few MiB, their loads were light or flat out, and their clients never came back after being replaced.

**What was chosen.** `scripts/check-promises` reads the last column of [promises.md](../docs/reference/promises.md), plays every scenario named there, and gives each row a verdict. So there is one list, and a test fails if it names a scenario that does not exist.
A rig of its own would have been more independent of the harness, but that is how the last one was lost. A table in the code would have drifted from the page. The price is that a failed scenario counts against every row that names it.
Each scenario gets four processors of its own, since a peak that is measured beside other scenarios means nothing a minute later.

There are 24 new scenarios. Those for attachments and bare names were written from the interface alone, before the code existed.

| scenarios | what they add | on `7c67ab9b` |
| --- | --- | --- |
| `busy-nodes`, `busy-disks`, `busy-monitors`, `busy-storm` | each kind of fault at 70% of the measured peak, with stalls of 5 to 320 ms beneath it | all passed, with 3.3 million answers |
| `big-last-copy`, `big-groups` | groups of several GiB, at the same load | **the first failed** with a group of 2 GiB: after 261 s there was still one copy, and nothing had been copied for 15 s. The second was not played |
| `twin`, `twin-takes-over` | a stolen credential, and a node at a new address | **both failed:** the real node was ended, and 96 of 128 groups stayed degraded |
| `stale-guest`, `stale-guest-after-orders`, `older-connection`, `guest-returns` | guests that try for ever under a bare name | **the first three got wrong answers** within 6 s. The fourth is their control, and passed |
| five named `attachment…`, and `one-side-writes` | tokens through faults, orders, restores and migrations | it has no attachments |
| `refusals`, `space`, `stalled-group`, `slow-disk`, `backups`, `reload-and-grow` | about twenty rows that only tests had covered | not played |

Of these only `refusals` and `stale-guest-after-orders` are among the tests.

**What it found in the new code.** `one-side-writes` failed on the first attachments. A source that wrote every 3 ms lost its attachment to the target's first write, because it was asked once, between two volleys. It is now asked twice.
`attachment-in-tunnel` showed a late write through a token, until the rule for older connections arrived.

**A wrong step.** `big-groups` demands that a rebuild end within 180 s, under load and stalls. With groups of only 256 MiB it had not ended after 120 s, when that run was stopped. The scenario was then eased to ask only for progress,
since no speed is promised, and it passed in that form. A review found that it no longer showed that repair completes under load. The demand is back, so this scenario fails until rebuilds under load are faster.

**The whole check** was played once, on `0444e86b`, with seed 1, a debug build and `--big-group 1024`. It took 15 minutes on 16 cores. **119 of 120 scenarios passed,** with 13.1 million answers checked and none wrong.
`big-groups` failed: at 70% of the peak and among stalls, the rebuild had 10 of 512 groups left when its 180 s were over. That counts against P9, and against P41 and P121, which name the same scenario. Groups of 3 GiB have not been played.

**Earlier results.** Before that the check was played in parts, with seed 1, on debug builds and four cores, and up to eight clusters shared those. The machine's load was 30 to 110.

| build | what was played | result |
| --- | --- | --- |
| `2bdb0e4c` | the 96 older scenarios that the rows name | 95 passed, with 16.1 million answers. `snapshots-in-storm` failed, since its roaming tenant was barred, as it now must be, and did not yet give `forget-guests` |
| `c7cac4c9` | the twins; `big-last-copy` with 2 GiB, and `big-groups` with 256 MiB | all passed, with 1.7 million answers |
| `e40a5695` | the ten for attachments and bare names, `refusals`, `backups`, and `snapshots-in-storm` with its new tenant | all passed, with 241,000 answers |
| `091809e1` | `space`, `stalled-group`, `slow-disk`, `reload-and-grow` | all passed |

The 98 reproducers of older bugs were run on `af586a11`, and the 22 for lost writes again on `2bdb0e4c`. No mended bug was back. **promises-6 showed,** with a wait of 45 s at a load of about 60.
So did guests-8b, whose script uses a bare name through a tunnel on loopback (X32). Three were skipped, and store-4, vms-2 and operator-11 no longer fit the program. Those of quorum-2 and layers-4 ran out of their own time, and gave no verdict.

**What "held" leaves out.** No scenario uses NVMe, QEMU, libvirt or Cinder, so P34 is tried only over vhost-user-blk. P24, P33, P64, P66, P71, P76, P82, P86, P90, P94, P97 and P119 are tried in part.
No scenario aims at the [known issues](../docs/known-issues.md), so the rows that those break are broken still, and the report names them beside the verdict.
These rows have only tests: P8, P10, P25, P51, P65, P73, P77, P81, P83, P84, P87, P89, P95, P96, P98, P101 to P111, P120, P122 to P126, and P128. The eleventh check had plays for about half of them.

**The change to seed 120005374's check** was read and tried by someone who had not written it. It adds a wait, and removes no assertion. 400 other seeds ran alike with and without it, and with the scrub's checkpoint removed the same number, one, failed either way.
Three faults were planted inside the new wait: no checkpoint, a node that claims a scrub which it skipped, and one that never scrubs. That seed caught each. The 400 did not catch the second, with either check.

## The eleventh check: `50a30b71` and `49ff2a2e`

A tester who wrote none of the code made a new check of 109 plays, with a judge that is itself checked by planted faults, and ran it on release builds with fresh seeds. The first reproducers of 47 known bugs are among the plays.

On `50a30b71` and `ca5991f3`, at a load of 50 to 190 on 32 cores, none of 16 million judged answers was wrong. Aimed plays found [core-3](bugs/core-3-eio-after-a-rebuild.md) (P20, P56), core-1 (P60) and core-2 (P12), which are now mended.
At a load over 100, four plays missed a limit of time once each, and were not traced: a starved rack beside a paused one held a write for 31 s (P63), a rebuild among stalls took 175 s (P48), a backlog lasted 30 s after a cut (P45), and one rebuild raised p99 27-fold (P8).
Three storms also kept large writes waiting for up to 53 s. No limit was changed.

The same plays were then run on `49ff2a2e`, with seed 1427000, though not by their author. **106 passed, and none of 3.7 million judged answers was wrong.** There were 1,294 kills, 3,263 pauses, 224 power cuts, 163 cuts and 23 restores.
Two plays showed known issues. The third, the reproducer of guests-2, could not set itself up, since the order that it needs is now [refused](bugs/clients-2-a-waiting-guest-looked-closed.md).

| result | rows |
| --- | --- |
| held in these plays | P1, P2, P4 to P17, P19 to P27, P29 to P60, P62 to P76, P78 to P82, P84 to P94, P98 to P101, P103. Of these, P34, P45, P64, P75, P81, P86, P88 to P90, P94, P98 to P101 and P103 were tried only in part |
| **broken** in these plays | P3 and P18 (own-2). P28 (guests-8b) |
| not checked | P61, P77, P83, P95 to P97, P102, P104 to P111 |

Of the 98 reproducers, on `f6c20773` and a busy machine, guests-8b showed its bug, and **so did promises-6:** with a starved rack beside a paused one, a request waited 45 s (P63). That is the second time, and it has not been traced.
Three were skipped, and four no longer fit the program: store-4, vms-2, operator-11 and guests-2.

The plays do not try the other [known issues](../README.md#known-issues), so the rows that those break are broken still.

Other testers each took one part: the clients and connectors with real guests, the operator's tools, or the latest fixes. They found the bugs named clients, tools, recent, restores, marks, salvage, awaited and hosts in [the index](bugs/README.md).
Nearly every round of them found something in the fixes of the round before, most often in restores and in the advice for a salvage. **So more bugs are likely to be there.** These leads were not followed:

- An empty member that a restore has chosen writes a complete log, so a second restore without the real holder might go on empty with no refusal. If the real holders return after `--give-up-lost-groups`, `status` offers only the empty members.
- If the best node is down, a salvage of the next takes its groups with no warning.
- `init` overwrites the monitors' signing key if the rest of its directory is gone, and two at once both succeed. A scrub does not count the twins that it mends.
- With 10 nodes of 24 starved of processors, most of those were sidelined, and a slow disk twice was not.
- One NBD migration under QEMU 7.2's emulation gave a guest a wrong sector, though the disk was right. QEMU seems to have lost dirty pages, but no control was run.

## The tenth check: `c164cf2c`

The ninth check's 67 plays were run again, unchanged, with seed 79363, in a debug build and beside the whole suite. **65 passed.** The two that failed are known issues: a proxy that has not been declared (guests-8b: the late write landed),
and a write that all members forget while the gateway's host loses power too (own-2: the read was stale). They break P28, P3 and P18. The plays for promises-11a, promises-11c and overload now pass.
The rows that are broken by tests that are expected to fail were not judged again, and P104 is still not checked.

Of the 98 reproducers, on `5c6fd12a`, only guests-8b showed its bug. Three were skipped, and three no longer fit the program: store-4, vms-2 and operator-11. Adapted copies of those three had passed on earlier commits.

## The ninth check: `a76e7248`, with the operator's procedures

It was made by someone who wrote none of that code, in a debug build on a busy machine, with new seeds (70101, and 70201 to 70401). **39 of the 43 earlier plays passed, and none of their 4.6 million answers under load was wrong.** No limit or seed was changed.

| play that failed | why |
| --- | --- |
| all members forget a write, and the gateway restarts too | own-2: **the read was stale** |
| a proxy that has not been declared | guests-8b: **the late write landed** |
| two deaths on full disks | promises-11a: 10 groups took no writes |
| overload | A tenant's request waited 61 s, past the play's 60, behind its own write of many MiB. Every group was clean. The eighth check saw the same |

New plays reach rows that had never been checked, or only in part:

- **Double restarts** of monitors and nodes, beside a dead one. With 60 at random moments, it lost the quorum in one run of three. With 400 more that are aimed at a monitor's first words, it did in both runs. That is [promises-11c](bugs/promises-11c-a-lingering-lock.md).
- **A node that lies,** built from a patched copy. It claims a later epoch, volume, interval or signature, and forges the maps that it passes on.
- 1,024 snapshots; a rebuild of shared data; weights; zeroes that keep their space in a full cluster; retried orders while leaders die; floods at the API and at NBD; foreign disks; the libvirt hook.
- **A disk that stays 50 ms slow.** It was sidelined once and stayed out. That took 3 s in one run. In the other, with over a hundred processes ready to run on 32 cores, it took 97 s, in which the node lagged and returned 16 times.
  That is what ci-2 describes, but that run's logs were not kept, so the cause is not proved.

| result | rows |
| --- | --- |
| held | P1, P2, P4 to P7, P9, P10, P12 to P17, P20 to P27, P29 to P33, P35 to P37, P40, P43, P44, P46 to P49, P51, P54 to P63, P65 to P78, P80, P81, P84, P85, P87, P89, P91 to P94, P98 to P103, P109 |
| held, as far as it was tried | P45: not the 400 ms. P50: drains, growth and splits. P82: volumes, and disks that are files. P86: gateways, and not NVMe hosts. P90: strangers and readers. P96: one new node, and one weight. P97: 35 commands. P105: restarts only. P108: deltas and whole maps, and not editions. P111: the dashboard |
| **broken** in these plays | P3 and P18 (own-2). P28 (guests-8b). P38 and P42 (promises-11c). P41 and P53 (promises-11a). P79 (checker3-1). P88 (checker3-2). P106 (checker3-3; of Cinder only an upload was tried) |
| **broken,** by tests that are expected to fail | P8, P11, P19, P34, P39, P52, P64, P83, P95, P107, P110. The slow disk and the overload above may be breaches of P11 and P64 |
| not checked here | P104, beyond a Linux guest whose gateway restarts |

Four reproducers that had needed other programs or another step were run too: operator-11 with `switch.secret` installed, operator-16 with release 0.1, operator-22 with the next release, and operator-23 with Cinder. None showed its bug.

Some plays were then repeated on the fixes that followed, with new seeds. This is not a whole check of any later commit.

| commit | plays that passed | what failed |
| --- | --- | --- |
| `24d20e87` | 9 of 9, among them the double restarts and the overload | |
| `2d4b9268` | 36 of 38, among them own-2 where the gateway restarts, and those that showed checker3-4. None of 1.1 million answers under load was wrong | promises-11a. own-2, in a new play where the gateway's host loses power too: the read is stale |

### The procedures, word for word and interrupted

Six machines were namespaces with their own `/etc`, `/usr`, `/var`, `/run` and `/dev/shm`, and the real package was installed on each. A stand-in for `systemctl` read the package's units, and kept their users, directories and restarts, but not their sandbox.
Disks were files. A tenant's history was judged throughout. To interrupt a procedure, each command was killed up to three times, at a system call chosen at random, and was then given again. Machines also lost power between steps, though their disks kept all that had been written.
That made over 300 kills. `init` and `monitor restore` were also killed at every call that changes a file, and `replace-authority` between its files. **No answer was wrong, and nothing was lost.**

| page | procedures | word for word | interrupted |
| --- | --- | --- | --- |
| deploy.md | making a cluster; joining; growing from one monitor; replacing every monitor; enlarging, removing and reusing a disk; a backup; issuing, renewing, revoking and recovering credentials | worked | checker3-4, in `init` |
| deploy.md | replacing the signing key | worked | checker3-2 |
| runbook.md | a slow disk's replacement; a dead node; a zeroed disk; a reinstalled machine | worked | worked |
| runbook.md | a restore: alone, and from a backup older than the disks, the signing key, every monitor, or a finished upgrade | worked. checker3-1, if the state directory is emptied and not moved | checker3-4 |
| runbook.md | a power cut from which one machine does not return | checker3-4, after such a restore | the same |
| upgrades.md | forward, back, forward again and `finish` | worked | worked |
| hosts.md | several disks; maintenance; sidelining; retiring a host | worked | worked |
| snapshots.md, from-ceph.md | an image, clones, export, import and rollback; a real Ceph's streams, from files | worked | worked |
| encryption.md, qemu.md, dashboard.md | LUKS by `qemu-img`; NBD with TLS; `vhost add`; the dashboard, with `curl` for a browser | worked | not tried |

[checker3-1, 2 and 4](bugs/checker3-1-procedures-that-were-cut-short.md) and [checker3-3](bugs/checker3-3-a-policy-for-reads.md) are mended. The runbook's stalled groups, lost blocks and full cluster are in the earlier plays, as are guests on each transport.
**Not followed:** `join --all-disks`, which needs real drives; LUKS on a block device; nvme.md's secrets; libvirt.md's migration; and openstack.md. Only the test suite tries those. Prometheus was not set up either.

## The eighth check: `b3ee08c`, with plays for the rows that were not checked

It was made as the seventh was, in a debug build on a busy machine, with new seeds (61403 and 61404). **35 of 42 plays passed, and none of 4.2 million answers under load was wrong.** No limit or seed was changed.

Fifteen plays are new. They replace every monitor twice, upgrade and go back between deaths, make wall clocks jump by hours, and restore a chain of 150 incremental backups while nodes fail.
They keep a current disk away for a minute, use `declare-lost` and `salvage`, watch the order of repair, and start daemons that must refuse to. Five aim at open bugs which only the test suite had shown, and four of those did get wrong answers or lose blocks.

| result | rows |
| --- | --- |
| held | P1, P2, P4 to P6, P9 to P11, P13 to P17, P20 to P24, P26, P27, P29 to P33, P35 to P40, P42 to P44, P46 to P49, P51, P55, P57, P59, P62, P63, P65 to P72, P74, P75, P77, P78, P80, P85, P87, P89, P91 to P93, P98 to P103, P109 |
| held, as far as it was tried | P25: block status, and not a full cluster. P45: not the 400 ms. P50: drains, growth and splits. P73: 900 snapshots made, and clones 16 deep. P82: volumes only. P94: not the rebuild. P96: one new node. P97: 35 commands. P105: restarts only. P111: the dashboard |
| **broken** in these plays | P3 and P18 (own-2: all three disks forget a write, and the gateway restarts or the members do so twice; **the read was stale**). P7 and P56 (last-1: **all ten blocks were lost**). P28 (guests-8b: behind a proxy that had not been declared, **the late write landed**). P34 (vms-4). P41 and P53 (promises-11a: 29 groups took no writes) |
| **broken,** by tests that are expected to fail | P8, P12, P19, P52, P54, P58, P60, P61, P64, P76, P79, P81, P83, P84, P86, P88, P90, P95, P104, P107, P110. The plays met no breach of these, nor did a migration off a dead gateway show vms-8 or vms-9 |
| not checked here | P106 and P108 |

The seventh failure was under overload, where a tenant's write of 30 MiB took 62 s, past the play's 60. We found no starvation in that: with no fault such a write takes 24 to 28 s on those disks, in which each of eight deep tenants writes a little less.
Two new plays were wrong at first. One left out `--yes`, and was corrected. The other counted neighbours' reads as if they cost what writes do, and was dropped.

Some plays were then repeated on the fixes that followed, with new seeds. This is not a whole check of any later commit.

| commit | plays that passed | what failed |
| --- | --- | --- |
| `8b275b7` | 19 of 20, among them those for last-1 and vms-4, and own-2 with members that restart twice | own-2, where the gateway restarts too: the read is still stale |
| `6308dee` | 15 of 16. With UDP cut between a rack and everyone else, requests waited 20 s, against 17 s at `b3ee08c` | promises-11a |
| `dc73bbf` | 8 of 9. That cut cost 1.3 s, on a quieter machine | promises-11a: 9 groups took no writes |

The whole check was then played again on `6d4bdc74`, with the seed 66260. **40 of 43 plays passed, and none of 2.5 million answers under load was wrong.** The three that failed are open bugs:
own-2 where the gateway restarts too (P3 and P18), guests-8b (P28) and promises-11a (P41 and P53). The fixes for last-1, again-1 and health2-1 and 2, and the last pages on the brake, came after that commit.

### The tests that had been eased

| test | what it demands now | what that showed |
| --- | --- | --- |
| `advice.rs` | It excuses no group. | 4 seeds of 3,000 failed, all for [checker2-1](bugs/checker2-1-advice-counted-on-a-stuck-node.md). With that mended, 6,000 pass. `hasty-restarts` excuses only a lag that is known to have begun after the advice, which is a new fault, and its twin without lags excuses nothing |
| the simulated operator's salvage | The excuse is one group's, and ends when that group has other members. Every other group must first go on by itself. | 10,000 new seeds pass, and so do those that ever failed |
| the simulator's time to heal | A group may be late only for a held-up link among its own nodes and the monitors. It used to be any link at all. | the same |
| scenarios that take two copies | The victims are frozen, and lagging is allowed for 0.1 s before they are killed. | With the roll call of a lag removed, `sound-survivor` fails in 3 runs of 4, and did in neither of 2 before. In the five variants of `long-absence` whose monitors die before the fault, every node is frozen before that, so the monitors die and return with lagging allowed |
| `collapse` | No request waits for 10 s. | It passed, with a longest wait of 1.0 s, in one run. Like all long scenarios it is not in CI |
| Linux guests | Two readers compare a file beside the faults, on NVMe too, and the kernel may log no error. | They pass. They read past the page cache. A third has since been added that reads through it. On NVMe that is a second test, which lets Linux [log its own cancelled read-ahead](nvme.md#what-is-left) and nothing else |
| tests that need root, FUSE or loop devices | With `CI` set, one that cannot run fails. | Run as a normal user, they fail with it and are skipped without |

### The check of those changes, and of others

Someone who wrote none of them read each against what it replaced.

| test | as strict? | can it now fail by chance? |
| --- | --- | --- |
| `advice.rs`, the salvage and the time to heal | Stricter: each excuse is gone, or narrower. | No. They are simulated. |
| scenarios that take two copies | Stricter: the monitors meet the fault with lagging allowed. | No more than before. The victims are stopped by one signal each, as they were killed, while lagging is still barred. |
| `collapse` | Stricter: it had no limit. | It is not in CI. A fleet that passes for starved gives a silent node the same 10 s, so it may on a crowded machine. |
| Linux guests | Stricter: the readers are added, and their failure is checked. | Not that we could see. |
| skips in CI | Stricter. | Not by chance, but CI now needs root, FUSE and loop devices. |
| `deploy.sh` | It still demands three racks, but allows two minutes for what had to hold at once. A wrong placement would not pass. | Less than before. |
| `tend_until` | It readmits only a node that is `replaced`, so a probation must still end by itself. It no longer shows that a rebuilt node returns unaided, which is X30. | A false verdict in a test that sets a short `rebuild-after` and waits in another way would now last. |
| two snapshots of the protocol | The same answers. A stalled group keeps one more learner. | No. |
| the bound on probations, from six to five | Stricter. | No. |

## The seventh check: the fixes for the bugs of `165251f`

This one is against [the list of promises](../docs/reference/promises.md), by someone who wrote none of the code. The list gained P91 to P111 and X25 to X29. Every daemon was its own process,
in debug builds on a very busy machine, so waits are not timings and no row about latency was judged. The seeds are new.

Tenants send every kind of request, from one byte to 32 MiB, and each block's history is judged byte for byte. Half of them write blocks that end in their own CRC. From `580957a` on, a late write is wrong on a shared volume too.
Beside them run two byte models of snapshots, clones and backups, and Linux guests on NBD, NVMe and vhost-user-blk whose gateways restart, and which migrate on the first and the last. The faults are kills, pauses, power cuts that tear sectors,
old and blank disks and monitors, rot beside drains and sidelining, cuts around the leader and a gateway, a starved rack beside a lost one, overload, full disks, reloads, restores, revoked credentials and replayed datagrams.

**No tenant, model or guest read wrong bytes, in about 5 million answers.** No limit or seed was changed.

| commit | plays that passed | what failed |
| --- | --- | --- |
| `e83e132`, before most fixes | 15 of 25 | **Repair lost blocks** in two plays (promises-1, promises-2). Also monitor-1, promises-4, promises-8, operator-12 with layers-8, vms-4, and two deaths on full disks. Under overload a 32 MiB tenant waited 62 s, past the play's 60, as at `165251f`. The last was QEMU's own fault: see below |
| `c212ea0` to `49124a9`, some plays only | 10 of 17 | promises-4, vms-4 twice, checker-1 twice, and two restores in which the play had not followed the runbook |
| `6d463ab` | 24 of 27 | vms-4, checker-1, and two deaths on full disks |
| `7283133`, the plays nearest to what had changed | 7 of 8 | two deaths on full disks |
| `d02e365`, the last code, with seed 58109 | 25 of 27 | vms-4, and two deaths on full disks (promises-11a). None of its 4,608,207 answers was wrong |

Each row's result is that of the last three lines. A row with an open bug counts as broken, whether or not a play met it.

| result | rows |
| --- | --- |
| held | P1 to P7, P9, P11, P13 to P18, P20 to P24, P26, P27, P29 to P33, P35 to P40, P42, P44, P46, P47, P49, P51, P54 to P59, P62, P63, P65 to P71, P74, P75, P85, P87, P91, P101 |
| held, as far as it was tried | P19: one monitor at a time. P25: block status, once promises-11d had been mended. P45: not the 400 ms. P50: drains and splits. P73: 731 snapshots, and clones 16 deep. P82: volumes only. P88: revocation and renewal. P105: restarts only |
| **broken** in these plays | P34 (vms-4: with QEMU 7.2, a restart under a paused or arriving guest hangs its disk at the next). P41 and P53 (X10, promises-11a: with two nodes dead and every disk 96% full, 27 groups took no writes, and `status` said why) |
| **broken,** by tests that are expected to fail | P8, P12, P28, P52, P60, P61, P64, P76, P79, P81, P83, P84, P86, P90, P95, P104, P110. The list names their bugs. The plays met no breach of P28, P52, P76, P79, P83 or P86 |
| not checked here | P10, P43, P48, P72, P77, P78, P80, P89, P92 to P94, P96 to P100, P102, P103, P106 to P109, P111 |

No credential here spoke the daemons' protocol in order to lie: only the test suite does that.

### What it found

- **checker-1, which a fix had caused.** Under a light load, groups with a block that was truly lost stayed degraded far past their 30 s of probation: 17 of 20 after 135 s. `4b62acd` mends it, and the play then passed.
- **QEMU 7.2's emulator can spoil a guest's memory in a slow migration.** With a plain file for a disk, the guest panicked after one migration and after three. With 8 KiB more memory, so that its size is no multiple of 256 KiB,
  ten migrations passed. The plays and the guests of `tests/guests` now use that size.

Two plays were corrected. The restore's now follows the runbook, and renames what the restore tells it to. The vhost guest's restarts under a paused or arriving guest became a play of their own, which fails, so that the other can reach its end.

## The sixth check: windows and failure domains

The list was made afresh, by someone who wrote none of the code. It gained one promise: no two members share a failure domain, even while a copy moves.
The code is `f446d5b`, and the seeds are new. The one-machine runs had eight cores each of a busy machine, so waits there are not timings.

**No run returned wrong bytes, lost a write or left copies that differed.** No limit or seed was changed. Four scenarios, two short plays and a run on separate machines also passed on a build of a few minutes earlier.

| run | answers | snapshots judged | longest wait |
| --- | --- | --- | --- |
| 22 scenarios, among them `starved-hosts`, `collapse`, `one-rack-left`, `storm-when-full` and six of snapshots | 4.0 million | not counted | 31 s, in `storm-when-full`; 1.9 s in `starved-hosts` |
| a play of overload: disks of 1,200 operations a second, 2,048 requests queued, and 52 kills, pauses, hangs, drains and reloads in 100 s | 0.35 million | 24 | 20 s |
| a play of large writes, with small ones on top: 29 power cuts that tear sectors, ten of them of everything, and 14 beside a slow disk | 2.0 million | 143 | 1.1 s |
| seven machines | 1.1 million | 46 | 8.9 s |

Both plays had nine nodes in three racks. The separate machines had the fourth check's layout and faults, in three racks, with a drain, and with an overload for the first minute.
That cluster was healthy, unaided, 72 s after its load stopped. Of 1,074 acting sets that we asked for during these three runs, none had two members in one rack.

So promises 1 to 4 held, and those of snapshots, clones, rollbacks, diffs and backups. Repair completed in every run that ended. **`repair-at-peak` did not end:** we had only four minutes for a run, and it was in the last of its six repairs.

### What it found

| | found by | what went wrong | what became of it |
| --- | --- | --- | --- |
| 27 | separate machines | **under overload, one machine's loss stopped writes to 48 groups for 4 s or more, and to some for all the 8 s that it was away.** Their third node had been sidelined, though we had not touched it, and was still catching up | **not mended.** We made it happen by pausing a node for 23 s: the last group then waited about 11 s. At `41bfed0` groups were stalling for as long, in one run each |
| 28 | reading `window.rs` | a read that rightly waits, as for the only good copy, can hold up its volume's other reads of that group. That needs an overload, but outlasts it | not mended, and not reproduced |

Finding 18 stands, and led to finding 27: six of ten verdicts fell on nodes that we were not touching, all beside a gateway. Finding 17 is not wholly gone: `repair-at-peak` had one of its equal disks sidelined for 21 s.

### The tests that were changed

Every change to a test since `41bfed0` was read against its diff, and so was `ddc6b1d`. No simulated fault was narrowed, and `incidents.toml` is as it was.

- **The simulator's time to heal was wrong,** since it ran while a fault still held up a link. Clean groups may now come up to 64 s later. Answers are due when they were.
- **Its operator does more in two cases that the guarantees except.** It salvages a pair whose only witness went back again, and goes on when flattening has really outgrown a disk. Each still reads everything back, so they are as strict about answers,
  and less so about service. The first excuse lasts for the rest of the round, even if the group has regained a third member, which is wider than its seed needs.
- **The unit test of a lag in a crowded acting set** went with its policy. The check of every simulated map is stricter. New labels can still crowd a set, and then nothing keeps its last member of another domain.
- **`hasty-restarts` is stricter.** The new `advice` test was loosened after it failed: it excuses a group whose own member begins to lag after the answer. Its first form did cause such lags, but only 8 of its 14 failures were traced to that.
- **The trials of `promise_five.rs`** keep their limits, and now have a real disk's smaller allowance for a laggard. The test of `top` only types more slowly. The recording of 0.2.0's disks was made anew, as it is not released.
- **The three tests of `saturation.rs` are no longer ignored,** and are unchanged. **One new test in `windows.rs` fails and is ignored.** It is not wrong: a modest volume does wait behind an overload's first seconds.

**Not covered:** promise 5's p99; upgrades and NVMe, with its mended reload, which only the test suite tried; more than 96 nodes; the other long scenarios; and all that the fifth check left out.

## The fifth check: version 0.2

The list was made afresh from the design, the README and `docs/`, by someone who wrote none of the code. It gained NVMe over TCP, reloads, maintenance and
self-renewal. New plays use the fourth check's tenants and judge, with an NVMe host of the check's own beside libnbd. It sends half of its writes' data only when asked, which Linux never does.
The one-machine runs shared 32 cores with the test suite and a search of seeds, so waits there are not timings.

**No run returned wrong bytes or lost a write, but for the one that was built to** (finding 24). No limit or seed was changed.

| commit | scenarios that passed | plays that passed | on separate machines |
| --- | --- | --- | --- |
| `e2a17c2` | **15 of 16:** finding 22 | **6 of 10:** findings 22 to 25 | 2.2 million answers and 177 snapshots, none wrong |
| `0d01807` | 9 of 9 | **4 of 5:** finding 22 | 1.5 million answers and 114 snapshots, none wrong |
| `01acfc5`, the last code | 9 of 9 | 4 of 4, but see finding 22 | 1.5 million answers and 114 snapshots, none wrong |

Three runs were stopped unfinished at each change of build. The two plays that fail for what is not mended were not run on the last code.

| promise | checked by | result |
| --- | --- | --- |
| (1) An acknowledged write is durable on two disks at least | power loss on separate machines; `hiccups-and-blackouts`, `starved-blackouts` | held |
| (2) Each block is linearizable, over NBD, vhost-user-blk and NVMe, on one gateway or two | every run | held |
| (3) No single fault loses data; an old or empty disk catches up first | a machine that returned blank; `all-rewound`, `storm-when-full` | held |
| No two copies of a group share a failure domain | `starved-hosts`, and then two new plays | **no,** and not yet: finding 22 |
| (4) No two copies disagree | the scrub that ends every run. Rot was left to the test suite | held |
| (5) Repair completes | `repair-at-peak`, `storm-when-full`, a drain on separate machines | held |
| (5) p99 stays within 2x meanwhile | not here | see [results.md](../docs/results/results.md) |
| A snapshot is one moment, and never changes; so with clones, rollbacks, diffs and backups | the curator on separate machines; `snapshots-*` | held |
| An NVMe host's former self never overwrites it, and a host that is allowed is never told to give up | a host that keeps changing gateways, among crashes and power cuts | held |
| An NVMe host reaches only volumes that name it, and is cut off when disallowed; garbage harms nobody | eight wrong names, and 25 s of random commands beside checked tenants | held |
| A reload keeps its guests; renewal breaks no connection | some 40 reloads and five renewals of every daemon in 50 s, while nodes stall and die | held, but for finding 25 |
| `ok-to-stop` and `maintenance begin` are right | `hasty-restarts` and its twin; a new play that asks while a disk hangs; power cuts in maintenance | held, after finding 23 |

**On separate machines** the layout and the faults were those of the fourth check. Added were two NVMe tenants, reloads, a renewal of every daemon, maintenance and, after the first run, a drain.
The longest wait was always the 8 s of the even split. Every cluster became healthy unaided, and its scrub found nothing. Finding 18 stands:
8 of 15 verdicts in the first two runs fell on nodes that we were not touching, all on the two machines that also ran a gateway.

### What it found

| | found by | what went wrong | what became of it |
| --- | --- | --- | --- |
| 22 | `starved-hosts`, on `e2a17c2` | a rack was cut off, and ten groups stalled for over 120 s. The four that the log describes had **both members in that rack, so losing it for good would have lost writes.** While a copy moves within a domain, the old and the new node both act, and a lag then dropped the third. Sideline one rack of three, drain a node of the second and hang the third's disks: half the chunks took writes in one rack | `0d01807`: a lag no longer drops the last member of another domain, and that play passes. It still happened if that member was down instead. **Mended since:** [no two members share a domain](reflex.md#two-copies-in-one-rack) |
| 23 | the play that asks while a disk hangs | `ok-to-stop` agreed to stop one node of three while another lagged. It counted any acting member, and this one could not be dropped, since an earlier hang had been taken for a cut between the other two | `0d01807`. That a hung disk is reported as a cut, for a few seconds, is not mended |
| 24 | `all-rewound`, once | a stale read after `node salvage`: see below. `status` had listed the node that held *least* as the likeliest, and had advised putting back disks that were already back | `0a7eb4a` mends the advice. Members whose current disks have been put back are now listed first |
| 25 | reloads under load | a reload disconnects an NVMe queue that has been asked for a write's data: 15 times in 43 reloads. With all data sent along with its command, none was | mended since: such commands pass to the new program, with the data that has come |
| 26 | `storm-when-full` | the scoreboard cannot read back its own `scenarios.json` once a run in it has had an error such as ENOSPC | mended since: the error numbers were written as strings and read as numbers. That run's file is not among the results |

Finding 22 is not finding 20, whose groups had two live members. That did not recur, and is still unexplained. After the fix `starved-hosts` passed twice, with **waits of 28 s and 22 s.** The first
kept no logs. In the second, on the last code, three groups had been left on two nodes of one rack when their third was down for 5 s, and that rack was then starved. So the remainder of finding 22 needs no contriving.

Reading the NVMe target, `/v1/renewal` and the gateway's request to share a migrating volume, as an attacker would, found nothing that [security.md](../docs/operating/security.md#what-is-not-defended) does not admit.

### The tests that were changed

Every test that was changed since `c4772ed` was read against its diff, and the numbers and assertions of all tests were compared by a script. No loosening was found beyond these.

- **`all-rewound` was a wrong test, and its replacement is as strict.** It salvaged a node that it took for current. Pausing that node for 80 ms before the kill gives the same stale read, two times
  of two, and the same gap in the monitors' log. Salvaging one of the other two gave none in 6 rounds, and nor did the old test with lagging off in 12.
- **`hasty-restarts` is not as strict.** Advice cannot foresee a lag, so the old test was wrong. But a fresh lag of *any* node now excuses every group on one copy, and its twin has no laggards at all. Neither
  would catch finding 23, which **may have been the cause of the failure that led to the change.** It has since been made strict again. A fresh lag excuses only as many groups as that node shares with a stopped one.
  The simulator's `advice` tests judge each group by itself, beside laggards and hung disks, and have the story of finding 23. They found two more wrong yeses: for the only member that could reach both others,
  and for a learner that was about to be promoted.
- **The simulator's operator is as strict about answers, and less so about service,** in three cases that the guarantees already except. It salvages after two disks go back just as the third lags. It gives up a flattening
  on disks that really are full. And it frees space when a node's groups really exceed its disk. Each reads everything back, and the 60 s are unchanged.
- **The plays that became scenarios** keep their tenants, judge and limits, but a seed now draws other faults. The storms, the overloads and the rewinds were compared line by line, and the rest were not.
- **Three tests changed with a policy,** and are as strict about the new one: rot in a tail costs one block, a gateway repeats fewer requests, and a sick disk is told from a queue at 200 ms, where it was 50.
- `slow_monitors`, the story of a block whose one good copy lags, and the test of versions became stricter. The rest are renamings, or follow an interface.
- Two new tests demand less than we want. `saturation.rs` fails and is ignored. A guest on NVMe has no reader beside its faults, since Linux logs an error for cancelled read-ahead ([nvme.md](nvme.md)).

**Not covered:** upgrades, restores of the monitors, libvirt, Cinder and NVMe's secrets, which only the test suite tries; the long scenarios that are not named here; and all that the fourth check left out.

## The fourth check: lagging, datagrams, segments and snapshots

The list was made afresh from the design, the interface, the README and `docs/`, by someone who wrote none of the code. Twenty plays are new.

**Method.** In a *flutter* (`races.py`), every process is hindered for 5 to 320 ms, again and again, regardless of the others: its disk
stalls or slows, it is paused, or it loses packets of UDP, TCP or both. That makes some 20 epochs a second, so drops, replays and promotions race with
whatever else the play does: kills, power cuts that tear sectors, old and blank disks, rot. Tenants read each change back as soon as it is acknowledged.
A *curator* (`layers.py`) takes, compares, exports, clones, flattens, restores and deletes snapshots meanwhile. Tenants write down when each
block's change was sent and acknowledged, and the curator must find one moment within the command that explains every block of a snapshot.

The last code is `554b390`. The runs shared a 32-core machine whose processors were several times oversubscribed, so waits there are not timings.
The builds had thin link-time optimisation, where a release has fat. **No run returned wrong bytes or lost a write.** No limit or seed was changed.

| commit | plays that passed | on separate machines |
| --- | --- | --- |
| five earlier ones, from `37980d0`, each with some of the plays | 70 runs of 76: findings 16 and 17, a play that no longer filled its disks, and a void run | `060a7d8`: 2.0 million answers and 224 snapshots, none wrong |
| `da800dc` | **61 of 65:** findings 16, 17, 19 and 20 | 1.5 million answers and 197 snapshots, none wrong |
| `b8cbba5` | the 10 that were run | |
| `554b390` | **64 of 65,** with 7.0 million answers: finding 16; see also 21 | 1.6 million answers and 241 snapshots, none wrong |

Nothing after `da800dc` was aimed at findings 17, 19 or 20. **That they did not recur does not show that they are mended.**
The scenarios of `ballast verify` were left to the test suite.

| promise | checked by | result |
| --- | --- | --- |
| (1) An acknowledged write is durable on two disks at least, whoever lags | `never-one-copy`, `flutter-and-blackouts`; power loss on separate machines | held |
| (1) A copy that returns by replay holds everything | `each-copy-after-flutter` and `each-copy-of-snapshots`, which empty the other two disks | held |
| (2) Each block is linearizable, on one gateway or two, through drops and promotions | every play; `islands`, where a gateway hears only a node that has been dropped | held |
| (2) Lost, doubled and spoilt datagrams cost only time | `flutter-on-a-bad-network`; reordering on separate machines | held |
| (3) No single fault loses data, or needs an operator, though others lag | `flutter-and-one-away`, `flutter-and-crashes`, `flutter-at-peak` | held |
| (3) An old or empty disk or monitor catches up first | `flutter-and-amnesia`, `snapshots-and-amnesia`; the older plays | held |
| (4) Corrupt copies are found, repaired and never served | `flutter-and-rot`, `snapshots-and-rot`; the older plays | held |
| (4) Only a block with no good copy gives EIO | `only-good-copy-lags` | **not wholly:** finding 16 |
| (5) Repair completes | `repair-at-peak`, `storm-when-full`, `snapshots-in-drains` | held in the last run; findings 17 and 19 |
| (5) p99 stays within 2x meanwhile | not here, since the machine was busy | see [results.md](../docs/results/results.md) |
| A snapshot is one moment within its command, and never changes, on private and shared volumes | `snapshots-in-*`, `snapshots-with-silent-gateways` | held |
| A clone or a rollback begins as its snapshot; deleting and flattening change no reader's view; a trim hides the parent | the same | held |
| A diff covers every change; a backup, whole or incremental, equals its snapshot; a full cluster refuses cleanly | the same; `snapshots-when-full` | held |
| The rest of the third check's list, below, but for relays, which are gone | the 45 older plays | held, but for findings 20 and 21 |

### On separate machines

Six two-core machines had two nodes each, three of them a monitor and two a gateway. A seventh ran the tenants and the curator. The MTU was 1,500.
In 200 s came: power loss of single machines, one returning blank; the first monitor's machine cut off and then losing power; a one-way cut; three
against three for 8 s; capped disks; 10% of packets lost, reordered and doubled; a pause; and power loss of all six, three times. We removed the markers ourselves.

The longest wait was always the 8 s of the even split. In the last run the next were 2.3 s, during the loss of packets, and 1.5 s, as the load began. Requests whose
gateway died are not timed. Every cluster became healthy unaided, the last 77 s after its load had stopped, and its scrub found nothing.

### What it found

| | found by | what went wrong | what became of it |
| --- | --- | --- | --- |
| 16 | `flipped-twice`, and then `only-good-copy-lags` | a block rots on two disks while the third lags. The read got EIO, and `status` advised overwriting the block. After a first fix, the same once the laggard was sidelined | `e731044`, `02b45b9`: nothing is called lost, and the read waits. **If the node stays sidelined for some 20 s it still gets EIO, so the play still fails** |
| 17 | `repair-at-peak`, on `64dd1d3` and `060a7d8` | of six equal disks, all flat out, healthy ones were sidelined again and again, and the cluster was never healthy | a queue now counts as load (`09b56c4`). **It failed again on `da800dc`,** and passed on `64982a9` and `554b390` |
| 18 | separate machines | most verdicts (11 of 15, 7 of 11, 8 of 10) fell on nodes that we were not touching, above all on the two machines that also ran a gateway. We did not establish whether those were really slower | **not mended.** It costs time on two copies |
| 19 | `storm-when-full`, one run of four | 5 minutes after the faults, on disks 96 to 99% full, the catch-up of ten groups stood still. In the last minute the fullest node was sidelined as slow | **not mended.** Probably a lack of room, which promise 5 assumes; not proved |
| 20 | `starved-hosts`, one run of three | one rack ran 5% of the time and was sidelined, and another was then cut off. **Five groups of 2,048 took no writes for over 120 s,** beside 32 healthy nodes | **not mended;** cause not found. Three tries at the same two faults did not bring it back |
| 21 | `collapse`, which passes whatever it waits below 120 s | **a request waited 62.5 s** on `554b390`, from the moment that one host lost power while another starved: the shape of finding 20. It was 8.4 s on `64982a9`, 15.4 s on `da800dc`, and 3.7 s in the third check | **not mended;** cause not found |

One run of `starved-in-pairs`, on `64982a9`, was void: five stopped daemons were ended by a SIGHUP from outside, just as the shell that had started the play ended.

Findings 16, 19, 20 and 21 are followed up in [long-stalls.md](long-stalls.md). 16 and 21 are mended, and 20 is still unexplained.

### Checking the checks

The program was built with one rule broken at a time.

| broken | play | result |
| --- | --- | --- |
| one retained entry in 20 is replayed empty | `flutter-alone` | a trimmed block came back |
| an entry is acknowledged before it is durable | `never-one-copy` | one disk took a write |
| a shared volume's holders do not pause for a snapshot | `snapshots-in-flutter` | the snapshot was no moment |
| reads of a shared volume are not confirmed | `flutter-alone` | **passed.** `islands` was written for it, and gets a stale read |

Every test that was changed since `f130ff7` was read against its diff by someone who had not changed it. These needed more than a nod:

- **Scenarios that take two copies for good now bar lagging for the instant of the fault.** Their premise, three current copies, no longer held by itself. They demand
  what they did, but are **not as strict:** it was at that instant that they had found two holes (`a0d971e`, `40cf7b0`). Two stories and the seeds now guard those.
- The simulator's tests of a slow disk had come to pass on one momentary drop. They now bound p99 until the verdict.
- The storms had stopped resetting TCP links, `two-rewound` skipped five rounds of eight because of lags, and `storm-when-full` no longer filled its disks. All three are restored.
- The test of the time on one copy has a new control, whose first two versions were unfair. Its limit is unchanged, and it depends on the seed.

**Not covered:** clusters large enough for the map to travel in summaries, a real disk's write cache, Ceph's stream formats, and all that the third check left out.

## The third check

The list was made afresh from the design, the interface, the README and `docs/`. Thirteen plays were written for what nothing had checked.

Its last code was `820c213`. The one-machine runs shared a 32-core machine with other tests, and its processors were full.

| commit | scenarios | plays | on separate machines |
| --- | --- | --- | --- |
| `d7d8040`, on four cores | **90 of 91:** finding 12 | **39 of 40:** finding 11 | |
| `72cb278` | **90 of 91:** finding 12 | **45 of 46:** finding 12 | 2.4 million answers, none wrong |
| `820c213` | 91 of 91 | 46 of 46, with 6.1 million answers | 2.1 million answers, none wrong; findings 14 and 15 |

The last two also passed six scenarios on a FUSE disk, `power-loss` among them, and 47 checks of the interface. No run gave a wrong answer.

| promise | checked by | result |
| --- | --- | --- |
| (1) An acknowledged write is durable on every acting copy, and on two at least, with no flush | its scenarios; `blackouts` and the storms, which tear unsynced sectors; power loss on separate machines | held |
| (2) Each block is linearizable and atomic, down to writes of one byte, across failover and rebalance | every scenario and play | held |
| (3) No single fault loses data | its scenarios; the storms, with two or three faults at once | held |
| (3) An old or empty disk catches up first, even where stale members would be a majority | `long-absence*`, `two-old-of-five*`, `old-survivor`; `storm-with-amnesia`, `anything-goes`, `all-monitors-old*`, `only-monitor-old`, `monitors-barely-old` | held, after findings 1 to 4, and 9 |
| (3) The same when two disks go back by a moment as the third is sidelined, when sealed disks go back, or all do | `two-rewound`, `all-rewound`, `cluster-rewound`; `site-rebooted` | held |
| (4) Corrupt or stale copies are found, repaired and never served | `flipped-*`; `mixed-ages`, `torn-copies`, `partly-zeroed`, `wrong-disks`, `rotten-monitors` | held, after finding 10 |
| (5) Repair completes | `rebuild`, `drain`, `death-in-rebuild`; `repair-at-peak`, `storm-when-full` | held, after findings 6 and 12 |
| (5) p99 stays within 2x meanwhile | `bench/repair`, since a check's machine is busy | see [repair.md](../docs/concepts/repair.md) |
| Requests wait, and get no error but ENOSPC, or EIO for a block with no good copy | every scenario and play | held |
| One gateway at a time; a client's former self never overwrites it | `take-from-*`, `reconnect`; a tenant in the storms that keeps changing gateways | held |
| Open volumes work with no monitor, or none in reach | `no-monitors`; `gateways-cut-off` | held |
| vhost-user-blk finishes each request once, across a gateway's death | a tenant in most plays | held |
| Trimmed blocks are zeroes, and block status calls no data a hole | every read-back of a play | held |
| Groups split online, with every promise kept | `grow`; `grow-in-storm` (6 to 48 nodes, three splits), `old-across-splits` | held |
| Overload costs only time: every request is answered while it lasts, no daemon passes 512 MiB, and the groups become clean unaided, still at peak load | `starved-*`, `collapse`; separate machines | held; see below for the waits |
| A disk that fails for a moment, or a full file system, needs no operator beyond a restart | the storms, `sick-at-start`, `full-file-systems` | held, after finding 11 |
| `ok-to-stop` is right; monitors are replaced, and volumes shared and unshared, online | `rolling-restarts`, `monitors-replaced`, `migrations`, each among faults | held |
| Losing a relay costs only time | `storm-with-relays`; separate machines | held |
| A command is never stale, passes a silent monitor in 2 s, and fails in 10 | an operator in the storms; 47 checks of the interface, by a throwaway script | held |
| `times_sidelined` does not count crashes, pauses or cuts | `no-verdicts` | held |
| A restore keeps every write to a volume in the backup; `salvage` and `declare-lost` end their waits | `restore*`, `salvage`; `declare-lost`, `site-power-cut` | held |
| Roles, grants and revocation hold across restarts; renewal breaks no connection; a new signing key shuts out the old | `roles`, `grants`, `revocation`, `renewal`, `new-authority` | held |
| Nobody sees another tenant's bytes; deleting frees the space | `old-bytes`, `restore`; `full`, `recreate` | held, after finding 5 |
| Garbage at a port, or a daemon started twice, harms nothing | `garbage-at-ports`, `started-twice` | held |

Waits are long on a starved machine. With some 17 clusters on 18 cores, the random mixes and rebuilds had waits of 5 to 38 s, where
three on four cores had 1 to 4 s at `20a3331`. The older `2439ba2` also waited 27 s, in one run among nine clusters on four cores,
so we take it for crowding and not a regression.

### Overload

The plays make hosts of racks, each with a relay, and load them with fio and with clients that check every answer. A host is
starved by a duty cycle of 5 to 40%, or by sharing one core at low priority with a spinner. Relays are paused and killed, and power is cut.
On the code that had stalled at 1,500 nodes, that alone made no request wait for over 6 s. The stall appeared once the host could also
take in only 1,500 packets a second, and had 16 nodes: that is `collapse`. Longest waits, in single runs on four cores of a busy machine:

| play | `2439ba2`, before the work on overload | `f0229f5` | `72cb278` | `820c213` |
| --- | --- | --- | --- | --- |
| `collapse`: 96 nodes; a host starves, another loses power, every relay stops | **56.5 s** | 0.95 s | 9.8 s | 3.7 s |
| `starved-hosts`: each of six in turn, with a relay failing | 5.7 s | 1.4 s | 1.6 s | 2.1 s |
| `starved-in-pairs`: two at once, monitors among them | 2.4 s | 2.7 s | 3.1 s | 6.6 s |
| `starved-blackouts`: all lose power during an overload, three times | 2.5 s | 3.9 s | 3.8 s | 3.6 s |
| `starved-gateways`: stopped for up to 5.7 s at a time, past their lease | 5.7 s | 5.8 s | 5.7 s | 5.7 s |

### On separate machines

Six two-core machines with three nodes each, five with a monitor too and two with a gateway. A seventh ran a third gateway and both
checks' clients, one of them over vhost-user-blk. Four of the seven used relays. Power loss dropped whatever had not been synced; it
left the kernel running, so we removed the markers ourselves. The machines share their hosts with others, and those of the second run were slower.

In both runs every block was linearizable, no request got an error, a scrub found no copies that differed, and no request on a
connection that lived went unanswered. Longest waits:

| fault | `72cb278` | `820c213` |
| --- | --- | --- |
| power loss of one machine; the same, with its disks and monitor then blank | 0.43 s; 0.44 s | 0.39 s; 0.38 s |
| the leading monitor's machine is cut off, and loses power meanwhile | 3.1 s | 3.3 s |
| a one-way partition of one machine | 0.36 s | 0.44 s |
| three against three for 12 s; every machine alone for 8 s | 12.9 s; 9.1 s | 13.2 s; 9.1 s |
| power loss of all six, three times, the last 2 s after a restart | not timed apart | |
| power loss of all six, from which one returns only after 34 s, as guarantees.md says | 34.3 s | 34.4 s |
| a machine paused (in the second run, the leader's); 10% of one's packets lost and 10% reordered | 0.48 s; 0.17 s | 2.9 s; 0.19 s |
| one clock two hours ahead and one behind, and the latter's machine loses power | 0.56 s | 0.45 s |
| one machine's three disks capped at 20 operations a second | 0.85 s | **8.6 s** |
| a relay paused, and one killed | 0.11 s | 0.41 s |
| at peak load: a machine starved by six spinners, a relay paused, a power loss, every relay killed | 1.7 s | **11.5 s** |
| then power loss of all six for 3 s, still at the peak | 4.0 s | 4.3 s |

The first cluster was wholly clean, unaided, 45 s after its last power loss. **The second was not seen to be:** after 80 s, when we had to end it, one node
was still on probation for a third offence, and 92 groups had two acting copies. Twenty verdicts in the first run, and nine in the second, fell on
nodes that we were not touching. Most named a disk on one or two machines that was in fact slower than the rest; some were for pings of 1 to 3 ms.

### As a new operator

We installed the package under a real systemd, in a container, and followed `deploy.md` and the runbook: init, joins, a relay, a rolling restart,
renewal, revocation, drain and removal, mistakes in a file, and an expired token. Two things did not work, and now do. A daemon that
failed five times in ten seconds was left stopped for good. And `bench` and `verify --watch` could not name a gateway by its Unix socket,
which is all that a packaged one serves.

**Grafana could not be had,** so its dashboard has still never been drawn. Each panel's queries were run as range queries against a real
Prometheus, set up from the packaged file, across a node's death and rebuild. Their rates, counts of groups and nodes, and space agreed with `bench` and `status`.

### Not covered

- What guarantees.md says that nothing can tell.
- A real reboot, a real disk's write cache, and clocks that run at different rates.
- Faults on more than 96 nodes. [scale.md](../docs/results/scale.md) has its own checked runs.
- Members that lie, NBD over TLS and the dashboard. Only the tests written along with them try these.
- Narrow races in the admin API. `roles` passed while a revoked admin could still give orders through a monitor that had just
  restarted. A reading of the code found that (`e0fff25`).
- The plays `time-rebuild`, `time-drain` and `time-undrain` time promise 5 with fio, and were last run on `402a195` and `cc54668`. One run of
  fourteen gave 3.03x, and the others at most 1.64x. The pacing has changed since.

## What it found the third time

No answer was wrong, and no limit, load or seed was changed. The first three came from running nine to eleven clusters on four cores, on `d7d8040` and `2d3ce97`.

| | found by | what went wrong | what became of it |
| --- | --- | --- | --- |
| 11 | `storm` | a node that met an I/O error while opening its disk ended, though a moment later it would have tried again | `c2813ef`; `sick-at-start` makes it happen every time |
| 12 | `drain` | three of six nodes drained. The busy three were judged against the idle three, two were always sidelined, and the drain never ended | `f8f3d77` mended it for links only, and it failed again on `72cb278`, as did `all-monitors-old`. Then `9bd5691` and `69b860b` |
| 13 | `random-mix-with-cuts`, `death-in-rebuild` | healthy nodes kept being sidelined, for pings of 28 ms against 10. One run ended clean but with a node on probation; the other was still rebuilding after 180 s | `f5fea86` and `9bd5691`. Both pass at the lesser crowding of the last run, and were not tried again at eleven clusters on four cores |
| 14 | separate machines | three disks of one machine were capped, and only two nodes of 18 may be sidelined. The third held up writes for 8 s, and one was readmitted and sidelined four times within a second | **not mended** |
| 15 | separate machines | the starved machine was never sidelined as a host, in either run. In the second, requests waited up to 11.5 s | **not mended;** cause not found |

## What it found the second time

No limit, load or seed was changed to make anything pass. The whole check ran on four commits, the last being `402a195`.

| | found by | what went wrong | what became of it |
| --- | --- | --- | --- |
| 1 | six `long-absence` scenarios, all of them | **lost writes.** The known gap: two disks barely old, and the third away for over 20 s. The earlier scenarios brought it back in time | `d8f5857`: no timer ends the wait ([markers.md](markers.md)) |
| 2 | three with two stale monitors of five | **a volume forgotten,** the other known gap | `d8f5857` |
| 3 | `all-monitors-old-cold` | **acknowledged blocks read as zeroes.** Every monitor went back to before a drain, and named nodes that no longer held the data | `2af740d`: monitors that hear of a later map stop |
| 4 | `monitors-barely-old` | **a stale list.** All that the monitors forgot was one volume, so no map was later. The first fix failed two runs of three: the leader answered before any heartbeat had come | `26e30d9`, `75511af` |
| 5 | `restore` | **another tenant's bytes.** A backup restored twice gave out the same volume numbers twice | `b6aaed2` |
| 6 | `death-in-rebuild`, 2 runs of 15 | repair never ended, on disks that tenants saturated | `f6d010d`; the same 15 seeds then passed |
| 7 | separate machines | tenants waited 9.9 s for a capped disk, as verdicts on two untouched nodes had spent the budget | `fcf40eb`; 0.38 s in the next run |
| 8 | `pause-in-rebalance`, on `cc54668` and an overloaded machine | a volume of large requests was held to a few MiB/s, as its least window was reckoned from its quickest piece | `53b3b80`. Only a unit test recreates that overload |
| 9 | the simulator, 1 seed of 1,337,000 on `cc54668` | **lost writes.** After a cold start, a silent member was dropped in favour of two barely old disks | `d3c8a5c` |
| 10 | 3 more of those seeds | a scrub missed a lost write in a checkpoint that was in flight. Recovery found it, and nothing was lost | `d3c8a5c` |

The storms and the mishaps to disks found nothing. Findings 3 to 5 came from asking what else can go back in time, and
what happens the second time.

## Checking the checks

- **The judge could pass a wrong history.** A write that a deposed gateway acknowledged after a takeover was allowed not to
  have landed. Now it must have (`92921d9`, with a test). No scenario changed its result. We found no other hole, and the search is
  compared with brute force. A scenario mostly reads back only 64 KiB on each side of a chunk's edge, which large writes exceed; a
  play reads back every block that it touched.
- **The disk fuzzer had been loosened too far.** Its demand that a store reopens was wrong, as a forger can set a counter
  just short of its limit. But the replacement excused a refusal after any forgery. It now needs a counter past the limit in the root
  (`c07f4cb`), and 150,000 inputs pass.
- **`kill-gateway` hung once, waiting to open a volume.** Linux can leave a client connected to a listener that has closed: with plain
  sockets, 4 times in 73,000. An NBD client then waits for a greeting for ever. With keepalive none of 71,000 was left waiting, so both
  checks now use it (`908e9c0`). A live gateway that never greets still fails. The logs fit this cause, but do not prove it.
- **`declare-lost` and three of the simulator's stories** now cut the power where they killed, since a killed node's disk is proved.
  They demand what they did before. `old-survivor` and `sound-survivor` cover what they left.
- **A power loss at 1,500 nodes was reported to give 418 wrong reads.** That run was invalid: on both machines that reported them,
  a second load had made some 7,000 writes to the same volumes, and a load's ledger assumes that it is the only writer. The 20 machines with
  no overlap were clean. The record cannot tell a later load's bytes from lost writes, so it was replaced by a run with one load.
  That was clean on all 24 surviving machines, though on quieter hosts: see [scale.md](../docs/results/scale.md).
- **A unit test of the detector had been loosened without need:** no verdict on rare stalls by 3 s, where it had said 4. The old bound held, and is
  back, with two more tests against false verdicts (`47c780b`).
- **Two tests changed with a policy,** and are not as strict as they were. A swamped host may now be sidelined whole, so "no verdict" became "exactly
  that verdict" (`7bb9db1`). The test that a mere hiccup convicts no host looked only at the end, and now looks at every event. And two of four or five nodes may be sidelined.
- **The simulator's operator** now removes one monitor at a time, since a lone one that is emptied is outside the promises. It also salvages from whichever unharmed node `status` lists.
  Old disks in its stories now lose their markers too, so that they still take the unproved path.

Each of these changes was read by someone who had not written it.

## What it found the first time

| scenario | what went wrong | what became of it |
| --- | --- | --- |
| `empty-disk`, `old-disk`, `two-old-disks`, `two-old-disks-cold` | with two stale members, groups stayed stalled though a good copy was back | fixed |
| `flipped-bytes` | scrub counted 17 for 16 spoilt blocks | fixed: it counts tenants' blocks only |
| `barely-old-disks` | **acknowledged writes lost.** Two disks were rolled back by one write, with the third member dead. A new interval's no-op hid the short log from the gateway's check | fixed |
| `barely-old-disks-cold` | **the same,** with every process restarted, so that only the dead member knew | a group with no witness now waits 20 s for its third member. A gap remains: see below |
| `barely-old-disks` again, one run in three; `old-and-barely-old` every time | **stale reads.** A disk that was known to be old vouched for one that was not, and the wait was skipped | fixed: the primary keeps the wait itself |
| `reconnect`, `take-from-cut-off` | with every disk slow, writes to part of a block starved for over 180 s | fixed: the primary dropped its base for the merge at each tick |
| `reconnect` | on the same disks, large writes managed 17 MiB/s, with some 11 disk waits in series | fixed: the store keeps more in flight |
| `random-mix`, once, on a busy machine | after kills, pauses and sick disks had overlapped, ten groups stayed stalled for over 40 s with every node alive. No answer was wrong | fixed in `b5d58ab`: a backup whose tails were over budget refused the peering that would have freed them. The simulator matched the symptoms; the logs did not prove the cause |

The first 55 scenarios, which covered what the design lists, found stalls but no wrong answer. Every wrong answer came from
making one fault as small as it can be: a disk that goes back by one write, not by a second.

We then entered the gap of finding 1 on purpose, with a shorter wait, and two runs of four lost writes. We had believed that a gateway
which saw the acknowledgements would never read old data. It did, once the third member was back. We kept the timer all the same, since
the only remedy that we saw needed an operator after every power cut that kills a node. That was the wrong trade.

One failover of three also stalled for 189 ms as a cut healed. [endless-waits.md](endless-waits.md) has its cause and cure.

## The checks can fail

Besides the planted bugs of `crates/verify/tests/planted.rs`, the real program was built with one rule removed at a time:

| removed | scenario | result |
| --- | --- | --- |
| waiting for every member's disk | `stalled-disk-no-monitors` | 3,884 writes acknowledged past the stalled disk |
| stalling with one member | `two-of-three` | 552 writes acknowledged by one node |
| a restarted monitor's sync | `two-old-monitors`, `forgetful-voter` | monitors that must wait answered |
| draining before a client reconnects | `reconnect` | not linearizable |
| durable writes to the device | `power-loss` | the cluster did not come back |
| request ids | `kill-node`, `pause-primary`, `cut-gateway-node` | **all passed.** `lost-answers` was written for it, and is not linearizable |
| the fence before a first read | `kill-gateway`, `take-from-dead` | **both passed.** The window is too short to hit with real processes; only the simulator catches it |
