# The operator's tools, at d91fd54d

No confirmed data was lost, and no read gave wrong bytes. There are four finds, and a fifth in one of their fixes. All ran on real processes, on three shared cores, with disks in memory.
[The table of bugs](../bugs/README.md) has a page for each.

| find | promise | what was seen | control |
| --- | --- | --- | --- |
| tools5-1 | N54, P88 | A gateway that had a monitor's name could not renew. `renew-daemons` and the last step of a new signing key both passed, in 3 of 3 runs and in one of release 0.3. A restart then shut it out. | With another name both fail. |
| tools5-2 | P78 | Monitors of 0.3 ignored `credential revoke NAME --role monitor`, and revoked the gateway of that name too, in 2 of 2 runs. | Monitors of 0.4 refuse the order. |
| [tools5-3](../bugs/tools5-3-restored-monitors-have-only-revoked-credentials.md) | N56 | Restored monitors had only revoked credentials, and formed no quorum, in 2 of 2 runs and in one of release 0.3. | Without the revocations they come back. |
| tools5-4 | N4 | Beside stalled groups, `scrub --wait` was still waiting after 100 s, in 2 of 2 runs and in one of release 0.3. | With one node down it fails after a minute. |
| tools5-5 | the advice of outdated monitors | With the fix of tools5-2, monitors that were outdated no longer obeyed a revocation with `--role`, in 2 of 2 runs. | It works without `--role`, and did before the fix. |

## What held

- Four random histories were checked against a model, and all 1,867 images were right. They had sizes that are no multiple of a block, clones, flattenings, rollbacks, and 192 diffs in Ceph's format that shrank, grew or were cut short.
  They also had 41 restores, 30 crashes of every node, 10 disks that were enlarged with garbage in the new room, and 20 removed disks that joined again.
- Two clusters took 26,437 writes while nodes and monitors were killed and paused, a gateway was killed, and nodes were drained and added until the groups split.
  Each of 92 increments was exported and imported meanwhile, and was one moment within its snapshot's command. The 4 exports and 8 imports that failed said so, and could be repeated.
- A volume of 1 PiB and one with 68,000 extents were exported whole. Extreme limits, sizes and times crashed nothing.
- Each of 21 orders with `--wait` left every group clean.
- The last step of a new signing key stayed refused for a gateway that had not renewed, though the leader was killed, stopped or paused meanwhile.
- A restore on all three monitors gave no quorum, and no answer. A backup from during a maintenance was restored without two of four nodes, and read right.
- A monitor was replaced under its old name, on its old state. The first admin was revoked and recovered three times.

## The fixes of tools5-1, tools5-2 and tools5-4

Their three scripts pass on a debug build of a4eb5c52. A new signing key went through with a gateway that had a node's name and could renew.
`scrub --wait` failed after 60 s with two nodes paused, all dead, all blank, three of five dead, and one missing after a power cut. It succeeded when two dead nodes returned after 45 s, and mended their 41 spoilt blocks.

## Leads

- `credential renew` replaces a symbolic link, and leaves the file that it names as it was. With `--revoke-old`, that file is then useless. That was one run.
- `credential issue gateway` with a misspelt name takes that name from `join`, even after a revocation. That was one run.
- By reading, the `install` line that `monitor add` prints overwrites the files of a gateway with the same name on that machine.
- By reading, a new signing key leaves the old one in the folders under `monitors/`, which a restore on new machines may use. `replace-authority begin` asks no monitor, so it would pass in an outdated copy of the directory.
- By reading, `up` ignores `--racks` and `--nodes-per-host` for a cluster that exists, and daemons of one name share their eight renewals a day.
- The step from 0.2, the way back to 0.3, salvages and the package were not run.
