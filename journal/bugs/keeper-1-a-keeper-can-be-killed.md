# keeper-1: QEMU's flaws return if a keeper is killed

**How it shows.** A [keeper](vms-8-qemu-saw-its-socket-close.md) outlives its gateway, but not the container that both are in, or a signal of its own. QEMU's socket then closes. A running guest reconnects and goes on, but:

1. A migration that ends before it has reconnected leaves the guest with stale pages, as in vms-8.
2. With QEMU 7.2, a guest that was paused, arriving or in its handshake can hang, as in vms-4.
3. A source that is left running after its migration repeats old writes if it finds the volume shared or closed, as in vms-9. If it finds it open elsewhere, it is [held back](guests2-1-a-guest-waited-for-a-volume-that-had-moved-on.md).

**Cause,** from QEMU's source. On a close, `vhost_user_async_close` (`hw/virtio/vhost-user.c`) removes the socket's handlers and clears `started`.

1. `vhost_sync_dirty_bitmap` (`hw/virtio/vhost.c`) returns at once if `started` is clear, so the log is never read again. Nothing fails the migration.
2. Only the device's own callback puts the handlers back, and QEMU 7.2 calls that only if `vhost->vdev` is set, which it is only while the device runs. QEMU has since mended that ("vhost-user: fix lost reconnect").
3. On reconnecting, QEMU starts the rings of any device that the guest's driver has started, whether or not the guest still runs there.

**Why it is open.** The first two happen inside QEMU after the last process of ours has died, and a third process could be killed as well. The one way to need no log is to hold every answer until
QEMU has collected its marks. It does that once in each pass over the memory, so every request of every migration would wait for seconds or minutes.

In the third, a source that has left and a guest that only waits for its writes send the same messages and have the same rings. Holding both back would hang busy guests at each restart of a container. Holding them only if
another gateway has had the volume needs a record of that for each ring, which has not been built.

**Tests.** `they_reach_it_if_the_keeper_is_killed_too`, `such_a_guest_needs_no_help_when_its_keeper_is_killed_again` and `nor_does_one_whose_keeper_was_killed` are expected to fail.
