# Pages that disagreed

An outside reading of 0.3 found 44 places, C1 to C44, in which the documents contradicted each other or the design. We then read each against today's pages. One of them, C34, hid a bug.

| ids | about | outcome |
| --- | --- | --- |
| C1, C2, C6, C10, C16, C41 | the README's list of losses, timers that let a write or read go ahead, two copies on one machine, and new monitors | The system was mended, and the pages now agree. What is left is own-2, k-60 and vouching-1. |
| C3, C4, C5, C15, C17 | replaced VMs, copies onto the same volume, late writes, and attachments after a restore | The promises stand, and what breaks them is among the known issues: guests-8b, k-7, k-60, k-61 and k-81. A bar is lifted by a reboot or the hook only where the old client has ended or is still refused by itself. |
| C7 | which orders give the promise up | The guarantees now have the one list. |
| C8 | whether `declare-lost` can lose a block | The runbook says so in both places. |
| C9 | three copies or two | The pages on QEMU, NVMe and watching now say that the third may lag. |
| C11, C12, C42 | checksums from end to end, Ceph's streams, and options that override a refusal | These are limits that no change of ours can lift, or an operator's own word. Each page states its own. |
| C13 | whether a gateway stores anything | It stores no data, and the runbook now names its proofs. |
| C14 | an old disk that needs `salvage` | That is X5. It costs an order, and no data. |
| C18, C19, C27, C28, C40 | promise 5, and verdicts on a busy or large cluster | The promises stand. The known issues have each miss. |
| C20 to C25, C31 | errors and waits that the short promises omit | The promises stand. X4, X18 to X20, X25 and X35 have the limits, and the architecture now says that open volumes outlive the monitors only while nothing else fails. |
| C26 | probation that doubles or grows fourfold | X30 records the change, which keeps P12. |
| C29, C30 | what a gateway or the network can do | No gateway can take a volume any more (k-17). The security page now speaks of the network between daemons. stalls-1 and k-68 have the rest. |
| C32 | daemons that end by themselves | A removed node and a twin end because they are told to, which is no fault. |
| C33 | `df` and `volume explain` | That is k-82, and a few percent on tiny disks, which the page states. |
| C34 | the weekly scrub | This was [a bug](../bugs/C34-restarts-put-scrubs-off.md). |
| C35 | clocks | Both pages are right. No lease uses the date, and certificates do. |
| C36, C37, C38 | which promises were narrowed, and which limits are listed | The list of promises now names all six narrowed rows, and says that its limits have the figures of their time. |
| C39 | how maps travel and the leader is found | Three pages were out of date, and are rewritten. |
| C43 | whether format 8 could change | It is frozen. |
| C44 | a write that was never answered | The design calls only an acknowledged write saved, and so do we. |

## Bugs that only the notes on an unmerged branch named

That branch is lost. Its notes named these, and this is where each now stands.

| the note | here |
| --- | --- |
| sides-1 and sides-2 | [Three such losses](../one-review.md) were found and mended. |
| A flattening or import during a salvage, and a reload that swallowed SIGTERM | These are rescue-6 and steps-6, both mended. |
| Faults of `volume move` and of mirrors | Neither feature exists here. |
| Two VMs on one connection of the host's kernel | This is k-63. |
| A migration's source that is resumed by hand | This is k-101. |
| A reserve for two deaths that was too small in 2 of 9 simulated timings | This is with promises-11a. |
| A false blame in `volume explain` | This is k-82, as far as we can tell. |
| A cold start that collapsed on 64 machines, and 30 healthy nodes sidelined on eight noisy ones | That branch had another detector. Ours has k-80 and own-11, and has not been run on separate machines. |
| Thirteen failed seeds | A seed means something only on its own commit. [Our own searches](../seed-search.md) take their place. |
