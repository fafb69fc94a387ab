# Catching up a chunk that will not hold still

**The problem.** The starting design fetches a chunk at one position of the source, and rejects the
fetch if the learner has since applied more. That is safe, but it needs the chunk to stand still for
as long as the fetch takes. Promise 5 wants repair in small, slow pieces: at the pacer's floor of
8 MiB/s one 4 MiB chunk takes half a second, and under skewed load the hottest chunks are written
every few milliseconds. Those chunks would never finish, and they are the ones that always differ.
This was worked out on paper, before any code; the rejecting version was not built.

**Options.**

| | finishes under load | cost |
| --- | --- | --- |
| reject and retry | not for hot chunks | none |
| hold the chunk's writes during its fetch | yes | a stall of up to half a second for exactly the busiest tenants |
| buffer the chunk's entries at the learner, and replay them | yes | memory without a bound |
| **apply every entry, and never fetch over a block written since** | yes | 128 bytes for each chunk under repair |

The last works because entries are whole blocks: applying one makes its blocks right whatever they
held before. The rule about previous versions now guards only the chunk's *label*, not its bytes. The
design's rule that rejects a fetch from behind becomes two: the source must have applied at least
what the learner had when the chunk's repair began, and the learner keeps its own fresher blocks.

**What it bought besides.** Mending a rotten block on a member that is serving has the same race with
the live log, and so does a scrub's comparison of copies. Both are now the same code
(`node/src/repair/chunk.rs`), with a different rule for which blocks are needed.

**Scrub is symmetric.** The first sketch had the primary collect a digest of each chunk from each
member. Digests can be compared only at equal versions, so hot chunks would again have been skipped.
Now each member compares its own checksums with both others', block by block, leaving out only blocks
written during the comparison. It costs 16 KiB of network for each 4 MiB copy verified.

**Left alone.** Two members that disagree, each with valid checksums, and no third to ask: a scrub
cannot tell which is right, and changes neither. Since [own-1](bugs/own-1-two-members-disagreed.md), it serves neither.
