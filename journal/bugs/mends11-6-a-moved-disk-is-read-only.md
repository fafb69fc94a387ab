# mends11-6: a disk that moves between domains after a restart is read-only

**Found by** an independent attempt on the fix of [mends9-2](mends9-2-a-restart-forgot-the-first-domain.md), whose price it is.

**How it shows.** The gateway restarts. An idle disk on NBD is then unplugged, and plugged into another domain, whose writes fail.

**Cause.** The first QEMU had not connected again, so the gateway heard nothing of the unplugging. It sees just what it saw in mends9-2, which lost data.

**Fix.** The note has the inode of QEMU's socket. QEMU also closes that when it notices the restart, but it then connects at once. So a note goes only if the socket was open when the new gateway began to listen, is closed now, and that QEMU has not called. Should it call after all, it is the second, and only reads.

**Test.** `leads/a-disk-that-has-moved-is-read-only.py`, which failed before the fix.

**Cost.** Each connection to the Unix socket asks the kernel one question. A disk that is unplugged while the gateway is away still leaves its note.
