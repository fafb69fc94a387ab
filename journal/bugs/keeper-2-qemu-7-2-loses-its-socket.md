# keeper-2: QEMU 7.2 loses track of its socket if a stopped guest's keeper is killed

**How it shows.** A guest's [keeper](vms-8-qemu-saw-its-socket-close.md) is killed while the guest is paused, arriving or in its handshake. The guest goes on afterwards. But if its keeper is killed a second time, its disk hangs
until the VM is paused and resumed. No data is harmed. This was the second half of [keeper-1](keeper-1-a-keeper-can-be-killed.md).

**Cause,** from QEMU's source. On a close, `vhost_user_async_close` (`hw/virtio/vhost-user.c`) removes the socket's handlers. Only `vhost_user_blk_disconnect` puts them back, and QEMU 7.2 calls that only if `vhost->vdev` is set,
which it is only while the device runs. QEMU has since mended that ("vhost-user: fix lost reconnect"), and QEMU 10 recovers by itself.

**Why no gateway can mend it.**

1. The first close cannot be prevented, since the kernel closes the socket when the last of our processes dies. We could leave our end in a message that QEMU never reads, but nobody could take it back, and QEMU would wait for ever for its next answer.
2. The handlers cannot be restored. Apart from the device's creation, the one call that sets them is reached only from a handler. Closing the socket again, or failing a message, raises an event that nothing receives.
3. After the second close the socket reconnects, but QEMU says nothing on it, and reads it only for the answer to a message of its own. The channel for our messages died with the first keeper.
4. Without a message from QEMU, a gateway has neither the guest's memory nor the descriptors of its queues. Taking them from QEMU's process needs the right to debug it, which a gateway does not have and should not.

So only something that makes QEMU restart the device helps, as a pause does. The gateway logs `reconnected with no handshake` after the first close, before any harm, and says what to do.

**Test.** `such_a_guest_needs_no_help_when_its_keeper_is_killed_again` is expected to fail.

**Attacked.** The cause was checked against QEMU's source and the patch that mends it, and the argument was read for a gap. None was found. Descriptors that are left in a message do not outlive the last process that could take them back.
