# seeds3-1: a block was called lost while a node that had been let go still had it

**How it showed.** Five of 20,000 new seeds on a76e7248 ended with "is called lost, and node N has it": 500097002814, 500097003100, 1000097001320, 1500097001395 and 1500097003988.

**Cause.** The monitors forget a former holder once three members do without it, even if it is down. It deletes its copy only later, when it has asked the primary for leave.
If a block rotted on every member in between, the primary rightly refused that leave, but no mend asked the node, since the map did not name it.
Before [last-1](last-1-a-disk-that-garbled-its-reads.md) was mended, the leave was given after 30 s, and so the check found no disk that had the block.

**Fix.** A primary whose copy has damage notes each such *stray*, and its mends ask them last. The other members then get the block from the primary. A stray now speaks up even while its group is not clean.
Any node can call itself a stray, so nothing that one says is believed: not its version, its commit point or its silence. Only bytes with the checksum that the block should have are taken.
For the same reason a stray cannot supply a block whose checksum every member has lost too.

**Tests.** `sim/tests/protocol/strays.rs`. `a_lost_block_is_mended_from_…` fails without the fix. The other two have a stray lie and keep silent. The five seeds pass, and are in `failed_seeds.txt`.

**Cost.** A stray that keeps silent delays each try at a block that is good nowhere else by half a second or more, and there are five tries before EIO.

**Attacked.** A stray that had missed an overwrite did not bring the old bytes back. Nor was one believed that sent no bytes, a hole, zeroes, another span, wrong bytes or a list, each with a false version and commit point. The group became clean each time.
By reading, a stray has the checksums' key, so one that knows the block and can find other bytes with its checksum would be believed, as a member would.
