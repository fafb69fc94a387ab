# The scripts of 0.3's bugs, run together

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
