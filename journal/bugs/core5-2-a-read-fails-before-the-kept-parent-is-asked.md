# core5-2, core5-3: a read fails though the kept parent has its block

[An independent check of the core](../checks/core5.md) found them. They break P20 and P56, and are what the fix of [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md) has left. In release 0.3 such a block is lost for good.

**How they show.** A clone was flattened while a node was down, and a copied block then rotted on both other nodes. The node missed too much to resume the log.

- **core5-2.** The read waited, and gave EIO when the node returned. The block read rightly 1.5 to 1.9 s later, in 4 runs of 4. With no flattening the read succeeded.
- **core5-3.** If 512 earlier blocks of the chunk were lost for good, the block still failed after 30 or 45 s, in 4 runs of 4. In the two runs that then overwrote those blocks, it was mended.
  With 8 such blocks, or 1,024 in another chunk, it was mended in about 2 s.

**Cause,** by reading. The monitors ask a parent only for blocks that are reported as lost (`monitor/src/planner/originals.rs`), and by then reads of them fail.
A heartbeat names at most 257 lost blocks, the first of each chunk, so the parent is never asked for later ones.

**Fix.** A node does not tell a gateway that a flattened clone's block is lost until a read has waited five seconds for it, and its heartbeats name such blocks first. The map's list of rewrites says which volumes were flattened, so no message has changed.
To wait for the monitors' word that the parent has been asked would be exact, but reads would then depend on the monitors. Without them the error still comes.

**Cost.** The first read of a flattened clone's block that is lost for good fails five seconds later than before.

**Tests.** `a_read_waits_until_the_kept_parent_has_been_asked` and `even_among_more_lost_blocks_than_a_heartbeat_names`, in the simulator. `rescue/a-read-fails-before-the-kept-parent-is-asked.py` reports the same on real processes.
