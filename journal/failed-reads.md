# A failed read is not knowledge

**The problem.** Two failed reads, or one wrong bit, as a node started made it write over its own index ([disks-1](bugs/disks-1-recovery-believed-a-failed-read.md)).
The crash tests and the simulator had only faults that stay on the medium, so no read of theirs ever disagreed with the next.

| option | verdict |
| --- | --- |
| Try each failed read more often | Wrong bytes give no error, and an outage of 100 reads outlasts any count that has no pause. It is kept only as a part of the last option, with three tries. |
| Read everything twice at every start | It doubles every start, and two reads in one outage agree. |
| Retry in each place that parses something | There are seven such places, and the next to be written would forget. |
| Fail the opening, and believe damage that a later process finds too | It needs a place to remember the first finding, and the disk is what is in doubt. |
| **Record every answer, and ask again after pauses if anything is missing** | Chosen. A sound disk pays ten small reads, and code that reads through it cannot write. |

Only the last was built. The others were rejected by reasoning.

**No pause is long enough,** since a disk can give the same wrong answer for minutes. So the pauses only spare a needless catch-up. What protects a last copy is that, from format 9 on, a store which lacks records stays unopened
until the monitors know of a good copy of each of its groups, or an operator declares its node lost. The price is that a last copy with real rot in its records needs that one more order before its salvage.

**Where else a read decides something.** The store's scrub rewrites from memory. Reclaiming frees a segment only on checksums that verify. A merge leaves a damaged segment where it is.
A mend writes only bytes that verify, and a catch-up keeps what it marks. None of these needed a change. The gateway did give up too soon ([disks-4](bugs/disks-4-eio-after-one-error-on-each-member.md)).

**What is left.**

- A disk that reads its roots rightly, and gives the very same wrong answer for its journal's last batch each time, is taken to have a torn end. Its marker still shows that it has gone back.
- After real damage to the image, the journal's sound batches are not replayed, since their records assume the index that was lost.
- A checkpoint that has no room left for loose checksums writes a page as damaged if both of its twins read as garbage. The blocks stay, and any other member's checksums make them good again.
