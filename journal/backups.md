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

## Where the time goes

`bench/backups PROGRAM 1` at 5e434ed8, three runs on 32 quiet cores: a release build without LTO, six nodes and the store in memory, and 1 GiB that does not compress.
The limit is what fio gets through the same gateway, with as many bytes under way. That is the cluster's limit today, and not the hardware's.

| | three runs | limit or target | cores busy |
| --- | --- | --- | --- |
| first backup to a directory, GiB/s | 0.87, 0.97, 1.00 | fio reads 1.28, 1.18, 1.35 | client 3.3 (6.7 in the first run), gateway 1.2, nodes 1.5 |
| restore from it, GiB/s | 0.22, 0.58, 0.56 | fio writes 0.43, 0.55, 0.55 | client 1.2, gateway 0.6, nodes 3.7 |
| a clone's first backup, which stores 0 bytes, GiB/s | 0.77, 0.72, 0.68 | as above | client 1.0, gateway 1.2, nodes 1.5 |
| the client's peak memory, MiB | 117, 118, 119 | 512 | |
| 4 KiB of a clone of 4 TiB, the slowest of five, ms | 98, 92, 103 | 2,000 | |
| p99 of a tenant's writes on the same gateway, alone, ms | 1.5, 1.4, 1.5 | | |
| beside a backup | 3.4, 3.8, 4.4 | 1.5 times: **missed** | |
| beside one with `--bandwidth 200M` | 2.9, 2.8, 2.7 | **missed** | |

A backup waits for the gateway, one of whose lanes serves the whole volume. A restore waits for the nodes, and so misses 1 GiB/s. The first run's restore was not traced.
The least weight did not protect the tenant. The guess was that requests of 1 MiB stand before its own in the gateway's lane. [That was wrong](#smaller-requests-and-a-bucket).

The first runs with a bucket timed out, because a new SeaweedFS takes 14 to 20 s over its first writes, so the script now leaves those out.
On four cores of a crowded machine, 128 small jobs ran at 51 a second, and each took 26 ms of the monitors' processors. A night of 60,000 has not been run, and each changes the map.

SeaweedFS keeps sockets in `/tmp` that are named by its ports, so two of them on one machine may clash even in separate networks.

## Smaller requests, and a bucket

`journal/patches/backup-trials.patch` on b5419963, three runs on 32 quiet cores as above, with each setting in turn on one cluster. **None was kept.** The first table is from an earlier form of its `trial`, which looped backups beside the tenant.

| a backup reads | tenant's p99 of writes, ms | the backup's GiB/s meanwhile |
| --- | --- | --- |
| nothing, before and after the rest | 1.4-2.0; 1.2-1.3 | |
| 1 MiB on 8 connections, as it does | 3.4-4.6 | 0.32-0.53 |
| the same through the other gateway | 4.3-4.9 | 0.57-0.69 |
| 1 MiB on 2 | 2.6-3.1 | 0.23-0.25 |
| 256 KiB on 8; on 4; on 2 | 4.6-4.8; 3.6-3.7; 2.8-3.0 | 0.74-0.78; 0.48-0.53; 0.32-0.35 |
| 64 KiB on 8; on 4 | 3.2-3.3; 2.6-3.0 | 0.42-0.44; 0.32-0.34 |
| 64 KiB on 4, at 200 MiB/s | 2.4-2.5 | |

The harm follows the rate, whatever the size, and another gateway does not lessen it. So it is not in the lane. These controls point at the client's own threads, which share the benchmark's machine with the nodes:

| beside | tenant's p99, ms |
| --- | --- |
| nothing, two seconds after a deletion | 1.9-2.1 |
| fio, reading 64 KiB at a time through the other gateway | 1.3-1.6 |
| copying the store with `cp` | 1.4-1.7 |
| `backup verify`, **which never touches the cluster** | 3.8-4.1 |

That is not proof, since `verify` waits for no gateway and so takes more cores than a backup. On four crowded cores, `chrt --idle 0` before the backup took the tenant's median from 4.2-6.7 to 3.3-3.4 ms (alone: 1.3-1.9).
`nice -n 10`, which the package's timer has, did nothing, and the p99 was lost in the noise. **The target is still missed.** The next trial is the client on cores of its own, and then its workers at the idle priority.

| a restore writes | alone, GiB/s | nodes' cores, of 6 | beside a tenant, GiB/s | that tenant's p99, ms |
| --- | --- | --- | --- | --- |
| 1 MiB on 8 connections, as it does | 0.52-0.67 | 3.8-3.9 | 0.27-0.30 | 2.2-2.8 |
| 1 MiB on 32 | 0.59-0.68 | 3.8-4.1 | 0.27-0.33 | 2.5-2.8 |
| 256 KiB on 32 | 0.70-0.87, and once 0.27 | 4.5-4.9 | 0.30-0.32 | 2.6-4.5 |

The last gains a quarter on an idle cluster, and costs tenants on a busy one, probably because the nodes do not at once take requests of that size for a flood's. In a cluster's first restore the usual setting got 0.20-0.43.
A restore runs as fast as fio writes, 0.41-0.59 GiB/s, and each GiB costs the nodes about six processor seconds. **So six nodes cannot reach 1 GiB/s** unless their own writes get cheaper, and the client has nothing to gain.

| with SeaweedFS on the same machine | three runs | cores busy |
| --- | --- | --- |
| first backup, GiB/s | 0.72, 0.78, 0.78 | server 12, client 3.4, gateway 1.1, nodes 1.4 |
| restore, GiB/s | 0.50, 0.54, 0.56 | server 2.0, client 2.3, gateway 0.6, nodes 3.6 |
| a clone's first backup, which stores 0 bytes, GiB/s | 0.72, 0.79, 0.75 | server 0.8, client 1.2 |
| the client's peak memory, MiB | 123, 122, 123 | |
| 4 KiB of a clone of 4 TiB, the slowest of five, ms | 260, 214, 229 | |
