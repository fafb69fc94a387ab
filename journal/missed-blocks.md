# A return after minutes, and the quickest way to a second copy

**The problem.** Peers keep the entries that an absent node misses for under four minutes at the brief's load, and a reboot takes ten. The node then lists its chunks, and for each that differs it reads its own checksums,
asks for a source's, and fetches the blocks. On a full disk nearly every missed write is in a chunk of its own, whose sixteen segments lie apart. So one block cost up to sixteen reads of pages at each end, and three turns of the brake.

| option | verdict |
| --- | --- |
| Keep more entries | The bytes are 97% of them, and most of a node's memory would buy minutes. |
| A list of missed blocks on the survivors' disks | It would outlive their restarts, for a new record, a place in every checkpoint and a step of format. Not built. |
| A list for each group, from a position in its log | The absent node's commit point is a little before the list begins. Its whole copy would also be trusted for one position. Not built. |
| **A note for each chunk, in memory: a version, and the blocks written since** | Chosen. Disks store nothing new. Only the question that asks for notes waits for format 10. |

A version names a chunk's contents, which catch-up has always relied on. So a note is a fact about two versions, and is true whatever happens to the log or the disks. A learner uses one only if its own chunk has the first version.
An old or swapped disk has another, and is compared as before. So are a suspect copy, a copy with damage, a chunk that was trimmed or has over 32 runs, and one with a block that no source can supply.

The live log makes a stale chunk unsynced, which would hide its version just where writes are frequent. So the learner remembers the versions of up to 4,096 such chunks in each group, until they have been listed.

A note takes about 128 bytes, and notes may take as much as retained entries, which is 64 MiB. By computation a rack of 150 nodes that is away for ten minutes leaves 330,000 at each peer, and there is room for 520,000.

## Figures

| **simulated,** one draw each | comparing | with notes |
| --- | --- | --- |
| reads at the returning disk, for four chunks whose segments lie apart and which missed a block each | 32 | 0 |
| blocks a second after 40 s away, on flash at 48% of the peak; tenants' p99 | 2,926; 1.49x | 3,834; 1.60x |

The second row understates it. Its chunks have one segment, whose checksums are in memory, so there a comparison costs only round trips. Its second column also has the new charge for small operations.

On real processes, after 30 s away from the same flash, a node was back in all its groups 3 s after the watch began, where it had taken 8 s. Those are single runs, and the older was on a noisier host.

**What is left** is a read at a source and a write at the learner for each block, unless blocks lie side by side. Ten minutes at the brief's load are 1.7 million writes, and flash at 48% has about 2,500 operations a second to spare.
That computes to eleven minutes if no two writes share a block. **An absence of ten minutes was not played,** nor was a full disk, whose listing has taken 29 s.

## The quickest way to a second copy

We guessed that a returning member had to wait for the substitute. A story of four cases showed that it does not, as long as it still has its home: the substitute had 1 of 64 segments when writes went on.
But once `rebuild-after` had given its home away, it was only a former holder, and the group waited for all 64. From format 10 on, a stalled group feeds its last former member beside the other learners.

Only that one is recalled, since other former holders may be substitutes that were given up half-way. The substitute is not stopped, so a member that turns out to have little costs at most half of the source's time.

## Discards that are owed

Recovery took the disk's high-water mark from the extents in use, so space that had been freed at the end of the disk was forgotten. To discard every unused extent after each start would take 17 hours on an empty disk of 10 TB.
But the image's sweep covers the digests up to the old mark, so recovery now reads the mark from that, and nothing new is stored. A restart still discards every gap below it again, under the brake.
Formatting still discards nothing, and one refused discard still ends them until a restart.
