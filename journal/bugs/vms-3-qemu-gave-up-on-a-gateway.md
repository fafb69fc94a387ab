# vms-3 and vms-4: a gateway's restart hung a guest's disk under QEMU 7.2

**How they showed.** In vms-3, a gateway restarted with no quorum, or with the volume open elsewhere, or merely took over a second to stop, and the guest's disk hung for
good. In vms-4, so did the disk of a guest that was paused during a restart.

**Cause.** QEMU 7.2 stops watching a socket that closes while the device is stopped, as it is during the handshake. The gateway closed in the handshake whenever the volume would
not open, and went on accepting while it stopped. A paused guest's QEMU reconnects with no handshake. With memory slots it then sends only the regions that have changed, which is none.

**Fix.** The lobby now answers the handshake at once, and only the rings wait for the volume (`vhost_lobby.rs`). A front end that is starting asks for the size, and is still refused. The vhost
sockets close before any guest is let go. QEMU is no longer offered memory slots, so it sends all its memory whenever the guest resumes. `vhost-memory-slots` brings them back. libblkio, which needs them,
is known by the order of its first messages.

**Tests.** `crates/ballast/tests/guests/restart.rs`, mostly under QEMU.

**Afterwards** the guest went on in all four cases of vms-3's reproducer, and in the paused and rebooting cases of vms-4's.

**Cost.** Without the setting, a VM has at most eight regions of memory.

**What was left** of vms-4: after such a restart QEMU saw no resize, and the next restart hung its disk. A gateway that ended in a handshake did the same harm as vms-3. See [the keeper](vms-8-qemu-saw-its-socket-close.md).

**Attacked.** A guest that waited for its volume could write to the next volume of that name, or repeat a write after it had migrated. [Both are mended](guests2-1-a-guest-waited-for-a-volume-that-had-moved-on.md), at a price.
In the reproducer's `busy` case every thread of the guest is waiting, so it looked like one that had migrated, and hung. The keeper tells them apart.
