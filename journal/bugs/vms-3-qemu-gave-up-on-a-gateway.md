# vms-3 and vms-4: a gateway's restart hung a guest's disk under QEMU 7.2

**How they showed.** In vms-3, a gateway restarted with no quorum, or with the volume open elsewhere, or merely took over a second to stop, and the guest's disk hung for
good. In vms-4, so did the disk of a guest that was paused during a restart.

**Cause.** QEMU 7.2 stops watching a socket that closes while the device is stopped, as it is during the handshake. The gateway closed in the handshake whenever the volume would
not open, and went on accepting while it stopped. A paused guest's QEMU reconnects with no handshake. With memory slots it then sends only the regions that have changed, which is none.

**Fix.** The lobby now answers the handshake at once, and only the rings wait for the volume (`vhost_lobby.rs`). A front end that is starting asks for the size, and is still refused. The vhost
sockets close before any guest is let go. QEMU is no longer offered memory slots, so it sends all its memory whenever the guest resumes. `vhost-memory-slots` brings them back. libblkio, which needs them,
is known by the order of its first messages.

**Tests.** `crates/ballast/tests/guests/restart.rs`, mostly under QEMU.

**Afterwards** the guest went on in all four cases of vms-3's reproducer, and in the paused and rebooting cases of vms-4's. The `busy` case has since been given up, as is told below.

**Cost.** Without the setting, a VM has at most eight regions of memory.

**What is left** of vms-4. After such a restart QEMU watches the socket no more, and has given the gateway no channel for announcements. So the guest sees no resize, and the next restart hangs its disk until it
is paused and resumed; before, nothing cured that. The gateway logs an error that says so. `such_a_guest_needs_no_help_at_the_next_restart` shows it, and is expected to fail, and so does the reproducer's `target` case.
No message makes QEMU shake hands again. Only a socket that never closes would help, kept by another process such as systemd, and that was not built. A gateway that ends in the middle of a handshake does the same harm as vms-3.

**Attacked.** A guest that waited for its volume could write to the next volume of that name, or repeat a write after it had migrated. [Both are mended](guests2-1-a-guest-waited-for-a-volume-that-had-moved-on.md), at a price.
In the reproducer's `busy` case every thread of the guest is waiting, so it looks like one that has migrated, and hangs until it is paused and resumed or the gateway restarts. The `term` and `quorum` cases still pass.
