# Segments, and an image that is never replaced

**The problem.** A chunk took a slot of 4 MiB at its first write, which layers would have multiplied. Aged to 10 TB, the store wrote 4.0
bytes for each, and at 40,000 writes a second it stalled for up to 458 ms, about as long as replacing its image outlasted the journal.

`measure aged` repeats the figures here. Its disk is a model, and its processor time is real. All its runs were on a machine that was
also compiling and running clusters, one run each, so times are pessimistic. [The last ones](#the-last-figures) are at the end.

## What is addressed by what

| option | result |
| --- | --- |
| keep the slots, and let each of their segments have an extent or none | the least change, and rejected on paper. A slot costs some 140 bytes of memory. A disk of lone writes has 30 million chunks, which is 4 GiB. Capping the slots would make a lone write cost 1 MiB of capacity by another name |
| **checksums go with the extent, and the index is packed** | chosen. A chunk is a record of about 15 bytes with one segment, or 80 with sixteen, in leaves of 768 bytes. The image holds the same bytes |

An extent's 64 checksums are exactly 512 bytes, so a page became one sector. With appends padded to a sector too, the bytes written for
each fell from 4.0 to 2.4. With sectors of 4 KiB neither helps, and the figure is 4.1: the sweep writes a little more than the old image did.

**A sector is the physical one.** A drive that emulates 512 bytes rewrites the rest of its 4 KiB, and a power cut may garble it all.
Packing appends by the logical sector would put the previous batch, which was acknowledged, at that risk. Files get 4 KiB for the same reason.

**Records name their extents.** Replay used to choose the same slots by taking the lowest. Extents come free at checkpoints and after
discards, which replay does not repeat, so a record now says which it took.

**No counts of references.** The plan had them, for snapshots. But a write to a shared extent must copy it first, or be refused, and
layers need neither: they share by leaving blocks absent, and a merge moves a segment at a time. Which extents are in use is worked out
at each start, so counts could be added without a change of format.

## The image

Writing a new image in the background, beside the old one, would double what a start has to read. Instead each checkpoint appends its
changes and four times as much of a sweep, and frames that the sweep has lapped are dropped. A start reads 1.25 times the index.

| wrong guess | what showed it | cure |
| --- | --- | --- |
| that the sweep could skip chunks that had changed since the cut, as a later checkpoint would write them | on paper: after a crash that checkpoint may never come | it writes them as they were at the cut, and then those removed since |
| that the image needed no pacing of its own | at 500 GB and 40,000 a second, p99 was 8.5 ms. The long calls were all frames, two or three at once and 0.4 ms each | frames count in the checkpoint's work, and are half the size: 1.7 ms |
| that looking a changed chunk up again was cheap | 19 µs a write at 10 TB, mostly waiting for memory, and p99 was 12 ms | generations keep the packed record, a leaf is fetched at once, and the cache is direct-mapped. With huge pages, which a busy node also has, 11 µs and 0.2 ms on sparse chunks |
| that changes could be loaded in the order they came | 22 s to start with 30 million chunks | they are applied a group at a time: 9 s |

The last two rows compare runs under different loads, so part of each gain is the machine's. Two earlier runs on sparse chunks
took 9.2 and 9.6 s to start, and peaked at 928 and 1,036 MiB. In the second the benchmark gave each payload 8 KiB, where a node takes a page from its pool.

## Discards

Deleting 1 GiB while six nodes served 4,000 requests a second, on a quiet machine, one run each: p99 was 1.12 times its healthy value with
sparse files in memory, and 0.98 times on ext4. A discard blocks on every medium, so it has a thread of its own. An extent that a large
overwrite has replaced is not discarded, since it is about to be written again.

## The real disk: a miss

The aims were twice the reads and 1.5 times the writes for each core, and p99 under 2 ms at 30,000 requests a second. Nothing here moved
them. Nine nodes shared one virtual disk on a quiet machine, and the two builds took turns (`bench/compare`, with `--loop 512` for
block devices). Runs were 10 s on files and 3 s on loop devices. The host withheld 58 s of processor time from the third run of 54036c3.

| three runs | f130ff7, files | 54036c3, files | f130ff7, loop | 54036c3, loop |
| --- | --- | --- | --- | --- |
| reads for each core, thousands | 13.4, 13.7, 13.9 | 13.3, 13.9, 12.9 | 15.1, 15.9, 14.9 | 14.3, 15.0, 13.4 |
| writes for each core, thousands | 5.7, 5.4, 5.0 | 5.4, 4.9, 3.8 | 5.4, 5.0, 4.9 | 4.0, 4.2, 3.6 |
| p99 at 30,000 a second, ms | 4.3, 5.5, 4.9 | 5.3, 5.3, 7.9 | 4.6, 4.4, 8.0 | 8.7, 7.0, 8.4 |

The builds differ in their transport and detector too. Loop devices got worse. A likely cause, not checked, is that they claim sectors of
512 bytes above a file system with blocks of 4 KiB, which packed appends then straddle.

**Where the time goes.** In a profile on eight busy cores the store's own code was 3% of the daemons' time under reads, and 7% under
writes. Submitting to the disk was 16 to 19%, and most of the rest was sockets and waking. Confined to those eight cores, either build did
about 30,000 reads for each core at the same total rate, which suggests that with cores to spare a node pays for a wake-up at nearly every
completion. Taking turns less often while the disk is saturated is the next thing to try. The tail is the shared disk's, as
[before](real-disk.md): fio alone does no better.

**Registered buffers** were tried in fio, and not built. Pinning pages was 1.3% of that profile under reads and 2.3% under writes, which is
the most that they could save. Three alternate runs on a busy machine, in µs for an operation, without and with registered buffers and
files: reads 2.2, 3.5, 2.6 against 2.9, 2.8, 2.2; writes 3.0, 3.7, 2.9 against 3.7, 3.8, 2.7.

**Overwriting in place after an intent record** was weighed on paper, and not built. An entry may be truncated until it commits, so its old
block must survive. Saving that first costs a read, and as many bytes as the journal does now. Waiting for the commit instead means that
the new bytes are durable nowhere when a member acknowledges them. Either way the intent and the block are two durable writes in turn, where
there is one, and the second cannot be batched. It saves no operation, and operations are what this disk runs out of.

## The last figures

The store alone, on a simulated disk of 200 MiB and 20,000 operations a second, 4 GiB and 80% full.
Requests are 4 KiB and uniformly random unless marked. CPU is the store's own. One run each, at `72cb278`, on a machine
that was also running three clusters. On a quiet one, at `0fe9107`, the counts were the same and the CPU about half.

    bench/store

| request | disk reads | disk writes | bytes written | CPU |
| --- | --- | --- | --- | --- |
| read | 1 | | | 2.4 µs |
| read, with a cache of 1% of the checksums | 1.99 | | | 2.4 µs |
| write, alone in its batch | 0 | 2.04 | 3.1x | 7.0 µs |
| the same, with that cache | 0.03 | 2.04 | 3.1x | 7.3 µs |
| write, 16 outstanding | 0 | 1.29 | 2.3x | 5.7 µs |
| write of 256 KiB | 0 | 3.04 | 1.03x | 49 µs |

Those rows predate segments, and have not been taken again.

**An aged store of 10 TB,** 80% full, under uniform writes of 4 KiB and then a crash (`bench/store 7 8 9`). The disk is a model of an NVMe
drive, and the store's real processor time is added. [The results](../docs/results/performance.md#an-aged-store-of-10-tb) have its figures.
