# core5-2, core5-3: a read fails though the kept parent has its block

**These bugs are open.** [An independent check of the core](../checks/core5.md) found them. They break P20 and P56, and are what the fix of [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md) has left. In release 0.3 such a block is lost for good.

**How they show.** A clone was flattened while a node was down, and a copied block then rotted on both other nodes. The node missed too much to resume the log.

- **core5-2.** The read waited, and gave EIO when the node returned. The block read rightly 1.5 to 1.9 s later, in 4 runs of 4. With no flattening the read succeeded.
- **core5-3.** If 512 earlier blocks of the chunk were lost for good, the block still failed after 30 or 45 s, in 4 runs of 4. In the two runs that then overwrote those blocks, it was mended.
  With 8 such blocks, or 1,024 in another chunk, it was mended in about 2 s.

**Cause,** by reading. The monitors ask a parent only for blocks that are reported as lost (`monitor/src/planner/originals.rs`), and by then reads of them fail.
A heartbeat names at most 257 lost blocks, the first of each chunk, so the parent is never asked for later ones.

**What was tried.** Nothing. A read could wait until the parent has been asked in vain, and the monitors could ask for a whole chunk's lost blocks.

**Test.** `rescue/a-read-fails-before-the-kept-parent-is-asked.py` reports core5-2, and core5-3 with `crowded`.
