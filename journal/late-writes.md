# A dead client's write that arrives late

**The problem.** A review killed a `qemu-io` whose 1280 KiB write was waiting for memory. Its successor wrote the same block and was
acknowledged. Then the gateway read the dead client's write from the socket, and did it. We had believed that closing every connection
that had hung up, whenever a new one arrived, was enough. But a hang-up travels behind the data, and a kernel goes on sending for a
process that has died. Memory was only one way to hold it back. Our own test needs no neighbours: it paces the old socket to 128 KiB/s, as a
congested network would. It failed, and so did a second, for a sibling: a long write-zeroes was submitted in parts, and went on after its client had died.

**Options.** Only the last was built. The others fail on paper.

| option | why not |
| --- | --- |
| A newcomer closes all older connections | Multi-conn clients would close each other. |
| Read the older sockets dry before the newcomer starts | The bytes may be in the other host's kernel, or on the wire. It also needs unbounded memory. |
| Drop an old connection's writes where a newer one has written | Live connections overwrite each other all the time, and rightly. |
| TCP keepalive as a probe | A closed socket with data left to send still acknowledges it. |
| A byte of urgent data as a probe | A second one can push the first into the stream, and TLS knows nothing of it. |
| **After a newcomer, write only once a byte sent since has been acknowledged** | |

A closed socket answers data with a reset, and never acknowledges it. The doubt costs the older connection one round trip, and the newcomer
nothing. NBD has no ping, but a waiting write is owed a reply, and every reply opens with the same four bytes, so they can go early.
They go as two segments of one byte, since Linux delays the acknowledgement of a lone small segment by up to 40 ms.

**What failed.** Four bytes make two probes for each reply. The first version put each 4 MiB part of a write-zeroes through the
probe, and a test with a stream of newcomers used them up: a live `qemu-io` was disconnected. A fill is now one command of the gateway
machine, and its whole range is guarded. For the same reason a newcomer waits, for up to a second, for a probe that is under way.

The first test under TLS passed on the old code. The likely reason is that TLS takes a bare hang-up for an error, which abandoned the write
that had only just been read. With a second write behind the first it fails there, as it should.

**What it cannot do.** A proxy acknowledges for a client that is dead. A client that resends on a connection that was already open is no newcomer.
