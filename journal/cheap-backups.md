# A backup that costs what has changed

## The problem

A clone of 1 TiB that held 4 MiB was not exported in a minute, and an increment of 4 KiB read 218 MiB. An export that got SIGTERM left a snapshot and a hidden file.
Ceph's snapshots could not be imported if their names held a colon, which was found out only after the copy.

## Where a clone has data

An export took a clone to have data everywhere. Now a diff from nothing asks about the ancestors' layers too, and joins the answers. If a flattening
ends meanwhile, blocks have moved between the levels, so all are asked again. NBD's block status would have needed no change to the monitors, but it took 0.6 s for 1 TiB of holes.

## What binds an increment to its base

| option | verdict |
| --- | --- |
| A digest of the base | It reads all of the base on both sides. It stays as `--by-contents`, since only it can recognise a copy that was made in another way. |
| A digest that is kept, and brought up to date from the changed blocks | Not built. It doubles the reads, needs one whole read to start, and has an export change the cluster. |
| The nodes' checksums | They are keyed, so they differ between clusters. |
| An identity, which an import passes on | Chosen. It reads nothing, and works in both directions, as a return from a second site needs. |

An import passes the identity on only if its base was checked. Otherwise one wrong `--by-name` would make a mixture that passes for a copy ever after.

Deriving the identity from the snapshot's number would have needed no field for most snapshots. But a whole backup from release 0.2.0 names no identity, so the
first later increment would have been refused, and only at the restore. Old snapshots therefore have none, and an increment from one still carries a digest.

## What an interrupted command leaves

A signal sets a flag, which every wait turns into an error, so there is one way to tidy up. A second signal does not end the command at once, because `timeout` can send two.

A file with no name would survive no kill at all, but NFS has no such files, and backups often go there. So a draft has a visible name, and its writer keeps it locked.

Deleting old snapshots called `export-XXXXXXXX` would have lost data in two ways. `export-20270108` is a name that people choose, and an import gave that kind of name
to the snapshot that it restored. Temporary snapshots now have a name of their own, which no stream carries.

## Ceph's names

Allowing colons would have mended the one report, and left spaces, long names and other alphabets. A name that is not valid is mapped instead, always in the same way, so a diff finds its base.

## Schedules

The monitors run them, since a timer on one host would die with that host. A snapshot records the schedule that took it, so no name is ever matched. Old ones go by count, in the entry
that publishes new ones. Going by age was not built: a week of failures, or one wrong clock, would delete them all.

An operator's snapshot ends a holder that has been silent for 5 s. A schedule that did the same would turn every short cut from the monitors into dropped guests, so it fails and tries again.

## What was seen

One test exports a clone of 64 TiB, which has 11 MiB of data in three levels, imports it and compares the two. All of it took 5 s in a development build on a busy machine.
The bytes that an increment reads have not been counted again.

Two mistakes were caught by the first run of the tests. The import never passed the identity on, so every increment was refused. And a schedule took time zero to mean
that it had never been tried, which in the simulator is a moment ago, so its first snapshot came late.

A flattening still surveys the whole size of its parent. An image of Ceph's that was shrunk after a snapshot is still refused only once that snapshot has been copied.
