# An attempt to break the fixes of restores, kept parents, joins and repeated writes

This check read 870b0ee9, 1f83726a, 3f3478c3, 98b089ea, bedf2c8f and f35ba9f6, and ran them at e662e77e. It read 54bf15e4, 3b1bc9d8, cfaab136 and 6757acb7, and ran the first three at 6189d2b6.
All runs were on real processes, with disks in files.

## Finds

| id | what it saw | runs | control |
| --- | --- | --- | --- |
| mends19-1 | **Lost data, new with 98b089ea.** A deleted parent of 4 MiB was freed for a rebuild that still could not fit. A block then rotted on the clone's two copies, and was lost though the third node returned. | 2 of 2 | The block is mended if no rebuild falls due, and at 37bc1576. |
| mends19-2 | The monitors' scrub met a rotten block of another volume, which was then written anew. The parent stayed, and 96 of 128 groups lacked a copy until a scrub by hand. | 2 of 2 | Without the rot the rebuild ends. |
| mends19-3 | `join --dry-run` passes two disks that get the same name, such as `one/disk` and `two/disk`. The join refuses the second. | 2 of 2 | With different names both pass. |

The first two came from `make_room`, which freed every deleted parent whenever any rebuild lacked room, and scrubbed only once. Commit 580cf451 has since removed it, and was read but not run.
The third is there because a dry run counts the token's uses, but not the names that it has counted on.

The scripts are `rescue/a-kept-parent-is-freed-for-nothing.py` and `a-dry-run-passes-two-disks-of-one-name.py`. Both passed on d91fd54d, and a quicker test has taken the second's place. The second find has none here, since [mends16-2](../bugs/mends16-2-a-kept-parent-leaves-a-rebuild-no-room.md) now covers it.

## What held

| what | runs |
| --- | --- |
| A vhost guest's owed writes on a shared volume, when its gateway loses its files in `/dev/shm` at each kill. | No wrong block in three runs of 25 kills: one plain, one with two lanes and a second kill during the start, and one that shared the volume while in use. Before the fix, 12 of 32 blocks were wrong. |
| The same with `/dev/shm` intact, and only 16 KiB for the directory of sockets. | No wrong block in 25 kills. |
| The same when the gateway stays away while another restarts 80 times. | No wrong block in three rounds. Before the fix, 2 of 32 blocks were wrong. An earlier pair of runs ran out of time in our own analysis, and gave no verdict. |
| Restores after random flattenings and deletions in a family of seven volumes, sometimes with a node away. | Two runs of three restores each, one of which began in 0.3 and crossed `upgrade finish`. Every volume and snapshot read rightly, and all space was freed in the end. |
| A rolling upgrade from 0.3, going back, and upgrading again, with flattenings between the steps. | One run, with no wrong read in 22,356 requests. A dry run worked with each mix of monitors. |
| Joins that were killed at seven moments, a removed node's disk, a used-up token, and one byte just inside each end of a disk. | Each dry run agreed with its join where both were run, and both bytes were found. |
| Errors on the disks of one, two or all three monitors, ten times under load. | All voted again each time, and all 290 confirmed volumes existed. |
| Ceph's diffs that shrink and grow an image, with odd sizes and imports that were cut short. | All 48 imports and their snapshots read rightly, and so did the ends after a resize. |
| The scripts of mends16-3, core4-1 and core4-2. | Each passed once. |

Before `upgrade finish`, a dry run still passes a name that is taken. A byte in a file's last partial block is not seen by the check for a blank disk.

## Tests that were changed

- 98b089ea deleted the script of mends16-2, which could not fail CI. The simulator's test that replaces it is stricter, but no test now stages that bug on real processes.
- 580cf451 expects that test to fail. It also replaced a test of eight rotten blocks in two states with one of a single block in the state where the rebuild is refused. That is narrower, though the code that the old test guarded has gone.
- 98b0fa3a has the simulator drop maps that were sent before a restore. That removes a fault, but by our reading only one that needs a link to outlive both its processes. We did not run it.
- We saw no other test become less strict.

## Leads that had no run

- The NVMe holder's refusals, ended credentials, the message about distrust, and 2390e582.
- The leader's reach under a cut in one direction, while nodes wait to open their disks.
- Each restore skips 2^20 numbers of members. After about a thousand restores, a new gateway's number reaches the range in which lanes that are away are filed.
- A directory of sockets on a file system that hangs now stops the lane of a shared volume's vhost guest.
