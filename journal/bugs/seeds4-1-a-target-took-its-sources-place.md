# seeds4-1: a target took the place of its source's ended lane

**Found by** a long search of seeds, as 62810000050.

**How it showed.** A mirror's first write was acknowledged with no act of anybody. On real processes, a source's gateway crashed and came back, a target was attached and opened the volume there, and its write made it the writer.

**Cause.** A lane's new life overwrote its ended one among the holders. If it came only for a target, no source was left and none had been lost, which passed for a close.

**Fix.** That now counts as the loss of the source, as any other end of an ended life's hold does.

**Test.** `nor_does_its_gateways_crash_if_the_target_then_opens_the_volume_there`, and the seed.
