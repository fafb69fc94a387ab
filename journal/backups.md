# Backups that share their pieces, and pruning without a lock

## The problem

A trial piped `snapshot export` through `rclone`. It worked, but increments formed a chain from which none could be deleted, and nothing was compressed, sealed or verified.
A thousand clones stored their image a thousand times. A nightly snapshot and deletion for 60,000 volumes is 120,000 orders, and `events` keeps 65,536.

The options below were weighed on paper, unless a figure says otherwise.

## What a backup is

| option | verdict |
| --- | --- |
| A whole stream, and increments on it | No backup can be deleted alone, and clones share nothing. |
| Packs of small pieces, with an index, as restic has | The index grows with the store, and every job would load it. Memory must be bounded at any size. |
| Pieces of 1 MiB in one flat list | The list for 4 TiB is 128 MiB, and would be written for a change of 4 KiB. |
| Pieces of 1 MiB under a tree | A change of 4 KiB reads and stores 1 MiB. A database's scattered writes would cost 256 times their size. |
| The same, but a slot may have up to four parts | Chosen. Only the grains of 64 KiB that changed are read and stored, with one leaf and one branch of up to 40 KiB each. |

A slot with a fifth part, or with over half a MiB that is hidden, is read whole. So a restore fetches at most 1.5 times the data. The price is that a patched slot is not
shared with a volume that has the same bytes in one piece. Pieces are cut at fixed places, since a disk's blocks do not shift.

The store is asked whether it has a piece before each is sent. That one mechanism shares an image between clones, and lets a backup that was cut short go on.
It costs a second request for each piece, and a clone's first backup still reads its image. It also trusts a piece that has rotted, which is why there is `--full`.

Each object has a random nonce, and one key may seal billions, so the cipher is AES-GCM-SIV. A store without a key uses one that everybody knows, so there is one path through the code.

## Pruning beside backups

A backup may decide to use a piece just as a pruning decides that nobody does.

| option | verdict |
| --- | --- |
| A lock, which backups share | In a fleet some backup always runs. A holder that is paused past its lease loses data. |
| Spare whatever is younger than a day | It does not protect an old piece that is used again. |
| Rename garbage first, and delete it later | On S3 a rename is a copy of every byte. |
| Names that are never used twice | Safe with no clock at all, but a piece can then be found only by a listing. |
| A list of doomed pieces, and signs of life | Chosen. `prune.rs` has the argument. Backups never wait. |

The first version of that argument had a hole, which was found before any code. A backup that began before the list is finished, and uses a doomed piece. A second begins after the list, and builds
on the first. The first is deleted before the pruning looks again, and the piece goes. So while any list exists, a backup walks its base, and builds on none that has a doomed piece.

To give up a silent backup, a pruning writes to its manifest's place, on the condition that this is free. That needs conditional writes, which some servers silently ignore, so every command that writes tests for them.

A pruning must write before it deletes, so a full store could never have been pruned. The store therefore keeps a reserve of 48 KiB.
`object_store` does not sync files unless it is told to, and hides the drafts that a killed writer leaves. We turn the first on, and remove the second ourselves.

## What the monitors know

The draft gave every snapshot an identity. A backup needs none: its manifest has the snapshot's number, and the diff is asked for by that number.
What a client cannot know is whether a snapshot has changed beneath it, by a salvage, an accepted old copy or a restore. Exports search `events` for that, but events are forgotten.
So the monitors mark the snapshots that backups take, and doubt them on those occasions. The same mark gives the metric, and confines a job's credential to those snapshots.

The age of the oldest `backup-` snapshot would have needed no state. But a job that is killed every night would then look fresh, so a snapshot counts only once it is called saved.

The model under kills found one bug at its first run. A gateway that died while reading stayed the holder of that snapshot for ever, since nobody opens it again, so each such death left a snapshot.
The leader now clears ended holders away first. That led to a second find: a snapshot ends a gateway that has been silent for 5 s, and drops its guests. A timer must not do that, so a backup fails instead.

## The build

`object_store` brings `reqwest`, which turns on TLS 1.2 in `rustls` for the whole program. NBD's TLS and the join took the library's default versions, and would have begun to accept it, so both now name 1.3.
`Cargo.lock` holds `idna_adapter` at 1.0.0, which leaves out about twenty crates of Unicode tables. An endpoint's name must therefore be ASCII.

