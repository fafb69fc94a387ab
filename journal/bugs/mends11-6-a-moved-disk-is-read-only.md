# mends11-6: a disk that moves between domains after a restart is read-only

**Found by** an independent attempt on the fix of [mends9-2](mends9-2-a-restart-forgot-the-first-domain.md), whose price it is.

**How it shows.** The gateway restarts. An idle disk on NBD is then unplugged, and plugged into another domain, whose writes fail.

**Cause.** The first QEMU had not connected again, so the gateway heard nothing of the unplugging. It sees just what it saw in mends9-2, which lost data.

**Fix to try.** Note the inode of QEMU's socket, and ask the kernel whether that still exists. But QEMU also closes it once it notices the restart.

**Test.** `leads/a-disk-that-has-moved-is-read-only.py` is expected to fail.
