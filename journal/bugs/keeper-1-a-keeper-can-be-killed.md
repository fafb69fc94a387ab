# keeper-1: two of QEMU's flaws return if a keeper is killed

**How it shows.** A [keeper](vms-8-qemu-saw-its-socket-close.md) outlives its gateway, but not the container that both are in, or a signal of its own. QEMU's socket then closes. A running guest reconnects and goes on, but:

1. A migration that ends before it has reconnected leaves the guest with stale pages, as in vms-8.
2. With QEMU 7.2, a guest that was paused, arriving or in its handshake can hang, as in vms-4.

**Cause,** from QEMU's source. On a close, `vhost_user_async_close` (`hw/virtio/vhost-user.c`) removes the socket's handlers and clears `started`.

1. `vhost_sync_dirty_bitmap` (`hw/virtio/vhost.c`) returns at once if `started` is clear, so the log is never read again. Nothing fails the migration.
2. Only the device's own callback puts the handlers back, and QEMU 7.2 calls that only if `vhost->vdev` is set, which it is only while the device runs. QEMU has since mended that ("vhost-user: fix lost reconnect").

**Why it is given up.** Both happen inside QEMU after the last process of ours has died, and one more process could be killed with the rest. In the second, nothing is listening for any message that we could send.
In the first, a page is at risk from when we fill it until QEMU collects its mark, and only QEMU decides when that is. So the one way to need no survivor is to hold every answer until then. QEMU collects once in each pass
over the memory, so every request of every migration would wait for seconds or minutes. That was not built.

**Tests.** `they_reach_it_if_the_keeper_is_killed_too` and `such_a_guest_needs_no_help_when_its_keeper_is_killed_again` are expected to fail.

**Attacked.** Both causes were checked against QEMU's source, and hold. But the first is not shown to be beyond mending, since holding answers looks sound: QEMU clears each mark as it collects it, which a gateway can see,
`vhost_virtqueue_stop` marks the used ring as dirty by itself, and what is held when the rings stop can be left owed. Its cost is that a guest reads nothing for a whole pass of every migration, with a keeper or without.
The tests in `migration.rs` that read while a pass is held up would all have to be replaced. It has not been tried.
