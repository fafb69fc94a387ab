# The scripts of 0.3's bugs, run together

All 186 scripts of the outside checks of 0.3, but for those on a busy cluster, ran once on ea1e0084, with a debug build and six shared cores. Their controls were not run. Of those, 176 did not show their bug.

| id | outcome |
| --- | --- |
| own-2, guests-8b, attach-10, leads-22 | These showed, and are among the known issues. |
| attach-8 | It expects an idle source to yield, which is now refused. The project's port passes. |
| rescue-14 | It gave no verdict, since `status` never listed the returned nodes. That is not traced. |
| snaps-3 | It gave no verdict, since its diff had another length than it expected. It makes its changes by trimming what was never written, which probably no longer counts. |
| leads-19 | It ran out of time after 3,000 of its 4,200 rounds. |
| disks-2, disks-5 | Both ran out of time with no output. That is not traced. |

The project's own scripts then ran 350 times in all, on the same cores, to look for any that fail now and then. None did.
