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
