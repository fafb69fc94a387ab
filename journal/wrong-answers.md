# The 418 wrong answers

**The problem.** In the collapse at 1,500 nodes ([scale.md](../docs/results/scale.md)), the loads on two machines read back 416 and 2 wrong blocks. Our script had started the next load on
their volumes too early. But the report said only "holds write 0", which stood for zeroes, an earlier run's data and a later run's alike. So it could have been lost writes.

**The report now says which.** A run's number was random, and is now the time at which it began. Each wrong read is counted as an older write of this run, an earlier run's,
a later run's, zeroes or garbage.

**Overlapping gives that signature.** Six nodes and 16 volumes on one machine, with a second load started as the first ended:

| | wrong reads | what they held |
| --- | --- | --- |
| one load | 0 | |
| two, as of 2439ba2 | 221 | "write 0, after write 4377 was acknowledged", mostly near the start of a volume, as in the collapse |
| two, with the new report | 247 | all 247 a later run's |

**The old record could tell after all.** A load's offsets come from its seed, and the later load's report kept its settings. So we drew its writes again (32 volumes of 32 MiB,
a size that we inferred: 48 and 64 do not fit). The record names 11 of the wrong blocks, and **the later load wrote all 11**, though it touched only 3 to 19% of those volumes.
Eight are among the hottest blocks, which proves little. The other three, at 1,048,576, 1,888,256 and 29,962,240, lie in megabytes of which it wrote 25, 6 and 30 blocks of 256. Lost writes
would have fallen on such blocks about once in 4,000 times. They would also have had to spare the 20 other machines, whose volumes were in the same groups.

**Trying to make it real.** With one load only:

- `starved.rs` runs nine nodes and two gateways through three relays, with 1,024 requests in flight. For 40 s one host (three nodes, a gateway and a relay) runs for about 3% of the time. Meanwhile another
  host's nodes are killed and restarted, and then every relay is killed. Three runs on four shared cores had waits of up to 49 s, and no wrong answer among 1.5 million requests, or in the full
  histories of 290,000 more.
- The simulator's longest delay was 8 s, far less than that collapse's. It now has a process that is up to 32 s behind, with copies of messages up to 64 s late. That gave no wrong answer. It did find that a dead
  gateway's late boot could end its successor ([endless-waits.md](endless-waits.md)).
- We read the retries, the watermark and the relay for anything that leans on a message being recent. Nothing does: a late write meets its id or the watermark, a late answer was true at some
  time within its request, and a parcel opens once.

**What to learn.** A checker that folds several findings into one number throws away the evidence that will be needed when it fires.
