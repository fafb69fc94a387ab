# last-1: a disk that garbles its reads for a while can lose the last good copy (open)

This is what remains of [node2-1](node2-1-a-disk-that-read-nothing.md). It did not come with that fix.

**How it showed.** In the simulator, a block had rotted on two members. The third node's disk gave wrong bytes, with no error, for that block and for its label, and recovered after two minutes.
A drain had deleted its copy meanwhile. If the disk recovered after ten seconds, the block was mended.

**Cause.** The store reads its label only after a read has failed. Bytes that do not match their checksum count as rot, and 30 s of such answers let every copy go.

**What a fix would take.** A read that finds a mismatch would verify the label too, and a disk whose label has really rotted would need a way out. That has not been tried.

**Test.** `damage::and_on_one_that_garbles_what_it_reads_for_minutes` is expected to fail.
