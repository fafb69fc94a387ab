# The scripts of earlier bugs, run together

All 186 scripts of the outside checks of 0.3, but for those on a busy cluster, ran once on ea1e0084, with a debug build and six shared cores. Their controls were not run. Of those, 176 did not show their bug.

| id | outcome |
| --- | --- |
| own-2, guests-8b, attach-10, leads-22 | These showed, and are among the known issues. |
| attach-8 | It expects an idle source to yield, which is now refused. The project's port passes. |
| rescue-14 | It gave no verdict. It waits for `status` to list the returned nodes, while restored monitors now wait for the others first. A copy without that wait passed. |
| snaps-3 | It gave no verdict, since its diff had another length than it expected. It makes its changes by trimming what was never written, and the diff now has 15,360 extents for those, and not 245,760. A copy without that check passed. |
| leads-19 | It ran out of time after 3,000 of its 4,200 rounds. |
| disks-2 | It ran out of time. No node can keep a receipt on its full file system, so each `volume create` waits and then fails. That message wrongly says to start the nodes, which is listed with disks-6. |
| disks-5 | It ran out of time. It connects until the gateway has used every descriptor, and a client now waits before that. |

The project's own scripts then ran 350 times in all, on the same cores, to look for any that fail now and then. None did.

## Their controls

The controls of those 186 ran once on 37bc1576, with a release build on crowded cores, and 180 passed.

| id | outcome |
| --- | --- |
| field-6 | It showed a real fault, [field-6b](../bugs/field-6b-older-calls-could-not-add-a-host.md), which has been mended. |
| attach-1 | One of its two controls could not set itself up, since libvirt's migration ended before the script had cut it. |
| attach-8, snaps-3, disks-5 | These no longer fit, as above. |
| field-3 | It ran out of time. It expects a target's write that now waits for its source, and the project's port passes. |

## The scripts of the bugs at 165251f

All 98 were tried once on 37bc1576, in the same way, and 89 did not show their bug.

| id | outcome |
| --- | --- |
| guests-8b | It showed, and is among the known issues. |
| operator-11 | It does not copy `switch.secret`, as the replacement of a signing key now needs. A copy that does passed. |
| vms-5 | Its wrapper hides libvirt's directory from the hook, which then refuses the migration. A copy that shows the directory passed. |
| guests-7 | Its first two cases passed. It then brings back an NVMe host that another has replaced, and that is now refused. |
| store-4, vms-2, operator-23 | They could not set themselves up. The last imports a file of tests that has since been split. |
| operator-16, operator-22 | They need a build of 0.1 and of a later release. The first was given 0.2 by mistake, so its verdict means nothing. |

## The last run, on d91fd54d

The 186 scripts ran again with a release build, beside the project's whole test suite. Of those, 175 did not show their bug. The same five showed, and the same five gave no verdict, as did field-3, which no longer fits.

Eight of the scripts for a busy cluster ran too, three at once on the same crowded cores, so their figures close nothing.

| id | outcome |
| --- | --- |
| busy-2, in two scripts | No node was sidelined. |
| busy-3 | One death set off no copying, and p99 went from 40 to 63 ms. |
| busy-4 | The second copy of 768 MiB took 26 s, and so did the longest write. |
| busy-5 | Bystanders' p99 was 18 ms before the repair, 30 ms during it and 22 ms after it. |
| busy-6 | In the rebuild's worst 15 s p99 was 89 ms, against at most 67 ms without it. |
| busy-1, busy-8 | Their clusters did not start within a minute, since `up` now [reads new disks through](../bugs/tools4-3-a-disk-was-judged-by-its-ends.md). The project's ports pass `--force`. |

The others were stopped or not begun.

The races guards-1, guards-2, mons-2 and disks-6 then ran ten times each, and none showed.

In the whole test suite on that commit, beside other tests, busy-9 rebuilt at 5.3 MiB/s with p99 at 1.7 times its baseline, and busy-10 gave 3.8 times. own-10 gave 4.1 to 7.5 times, and the crowded fleet of own-11 did not come to serve. Each was one run.
