# seeds3-3: the check of a damaged disk ignored its tail

**How it showed.** Seed 98006487 on 4b35c0fb ended with "a complete copy hides damage".

**Cause.** The check was wrong. A block had rotted on every node, and a refilled member held its checksum alone, with the mark of damage in its log, as it should. The round then overwrote the block, and stopped excusing lost blocks.
A commit causes no disk write of its own, so the disk had that overwrite only in its tail, and the check read what lay beneath.

**Fix.** Such a block stays excused while a durable entry in the tail overwrites it. The node must still have asked for it while blocks could be lost, and its log must still admit the damage.

**Test.** The seed, which is in `failed_seeds.txt`. **Cost.** None.

**Attacked.** The change was checked independently, by reading. It excuses only a block that the node asked for, that its log admits, and that an entry in that same disk's tail covers. The check of acting members is untouched.
