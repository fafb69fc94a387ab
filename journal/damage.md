# What damage may cost

## A checksum that agrees proves nothing after damage

**The problem.** A review flipped one bit in a node's image, on real processes. `status` then said that all data had three
copies, and a scrub found 3,584 corrupt blocks. The lost frame's slots had fallen back to older extents, which by then belonged
to other slots. Whoever lost the contest for an extent kept its checksums and lost its bytes. Catch-up compared checksums, found
them equal, and fetched nothing.

**Why the simulator missed it.** It excused a node from every check once its disk had been tampered with, and ended each round
with a scrub, which mended the evidence. Now the simulated disk remembers which blocks a fault touched. A copy that calls itself
complete may have lost those, and no others. That is checked during the faults, and again before the scrub.

| option | result |
| --- | --- |
| mark a segment that loses its extent as damaged | the review's store test went from 4,608 hidden blocks to none. But it mends one cause only: a stale slot, or a journal cut short after its checkpoint had begun, also leaves a right checksum over wrong bytes |
| verify every chunk that is unsynced | needs no new state, but a live write makes a stale chunk unsynced too. Every ordinary return would read 4 MiB for each busy chunk |
| verify while the store says that it was damaged | that word is cleared when the node gets its next incarnation, long before catch-up ends. A second restart would forget it |
| **a durable mark on each copy** | chosen. Recovery makes every copy incomplete and *suspect*, and every chunk unsynced. Catch-up verifies a suspect copy's bytes. A chunk's new version records the progress, and only completion clears the mark |

A journal that is cut short now counts as a damaged image does. That costs a read of the whole disk where it used to cost a
comparison of versions. It is the price of not knowing what the lost records had already caused to be written.

**Finding it first is cheaper.** While the node runs, memory holds all that the image and the journal do, so their damage costs one
checkpoint. The weekly scrub had never looked at them. They are small, so each node now verifies them every hour.

**A wrong guess.** The first test of that hourly scrub passed without it. With the tiny journal of the stories, the probes of an
idle disk bring about a new image within the hour. The test now uses a disk of ordinary size.

## A torn end must have had no effect

**The problem.** Seed 500020004076 found a complete copy with an old checksum over new bytes, in a block that no fault had touched.
One journal write was slow, and seven later batches were written meanwhile, so none of them vouched for it. The disk then lost it.
The store took it for durable, and a checkpoint began to drain its blocks. After a power cut, recovery saw a torn end and reported
nothing. Reads of the block would have found the damage, but the copy counted as whole. A rebuild's direct writes had the same hole.

| option | result |
| --- | --- |
| call it damage whenever a later batch is whole | not built: an ordinary power cut leaves just that, on every node at once |
| verify the data after every crash | not built: recovery does not know which blocks the lost records named, so it would read the whole disk |
| append an empty batch, and wait for it | not built: a full journal has no room until the checkpoint is over, so each would wait for the other |
| **a voucher, in a sector that the ring keeps free** | chosen. It costs at most one sector's write for each checkpoint, and one for each round of a rebuild's patches. Recovery is unchanged, since it already searched the whole ring |

**A wrong guess.** The first suspect was the checker, because the write that followed the fault in the trace was to the very block.
But a mishap strikes the next write to *complete*, and that was the batch from 17 ms before.

## A bad sector costs only what it held

**The problem.** One unreadable sector, even in a part of the journal that had never been written, kept a disk from opening. One in
the data cost its 63 neighbours, and one in a busy checksum page stopped the folding of all others. The simulated disk could not show
any of this: its errors passed, never struck during recovery, and a power cut left each sector either old or new.

It now has latent errors, which last until the sector is written. A power cut may leave the sectors that were being written full of
noise, or unreadable. Seven of the store's tests failed at once.

| finding | cure |
| --- | --- |
| recovery stopped at any read error | it reads again by halves, and takes an unreadable sector for zeroes, which then count as rot. Over 256 KiB in a row is an error still: a loose cable must not look like an empty journal |
| a read error damaged its whole piece | the piece is read again block by block |
| an unreadable page stopped all folding | the round passes over it |
| both roots were in flight together | they are written in turn, and recovery writes the good one last |
| `EAGAIN` and `EINTR` from io_uring made a disk faulty | the operation is submitted again, up to 16 times. The kernel never carried it out, so this is no retry of a failed write |
| an inventory moved a disk on beneath its marker | it moves the marker on by as much |
| request ids were kept for every gateway there had ever been | those of ended gateways are dropped. Live ones must stay, or a stray copy of a write could be applied twice: about 14 bytes for each lane and group |
| `status` advised replacing a disk whose file system was full | it names the file system |

**A bug that no review had found.** A large entry goes to its own extent, and only its checksums go to the journal. If it was committed
before that write had finished, the checkpoint wrote the same bytes to the same place again. While sectors were only ever old or new,
that was harmless. Once they could be garbled, the second write destroyed acknowledged data that nothing could replay.

**Rejected: calling an unreadable end of the journal damage.** It may be a batch that was acknowledged, but it is just what a power cut
leaves, on every node at once. It counts as a torn end. A batch that was in fact lost shows as an old disk, by the marker or in peering.

**A test that the new format disarmed.** With segments, a small store's image is one frame, and losing it loses every chunk. The story of the
flipped bit then passed even without verification. Its sabotage patch now names a story that rots a block beneath checksums which survive.
