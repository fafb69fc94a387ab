# fronts2-11b: a held target on TCP kept newcomers out

**Found** while mending [mends11-4](mends11-4-a-replaced-sharer-escaped.md).

**How it showed.** While a write over TCP waited at a migration's target, no new client could open that shared volume.

**Cause.** A newcomer waits for the writes of any client that may be its dead former self. A held write does not end, and only on a Unix socket is a death seen at once.

**Fix.** The newcomer goes ahead. When the target's door opens, its write waits until its client has shown that it outlived the last arrival, as a write that is sent later would.

**What we did not do.** To ask for that proof at each arrival is simpler. But a waiting NBD client can be asked only twice, since the question uses up the start of its reply.

**Test.** `leads/a-held-target-on-tcp-keeps-newcomers-out.py`, which failed before. With `dead` it shows that a silent client's write does not land.

**Cost.** A proxy proves nothing, so behind one such a target's connection is closed when its door opens.
