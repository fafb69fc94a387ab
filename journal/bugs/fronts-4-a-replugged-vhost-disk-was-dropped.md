# fronts-4: a vhost disk that was plugged in again on its old socket was dropped

**Found by** the independent check of the fronts at 62589170.

**How it showed.** After `device_del`, and `device_add` with the same chardev, the guest could not read its disk.

**Cause.** QEMU repeats its handshake and adds its memory again, and the regions overlapped those that were still mapped.

**Fix.** `SET_OWNER` with no ring running begins a new session, which has no memory yet, in the device and in the keeper's record.

**Test.** `a_disk_that_is_plugged_in_again_on_its_old_socket_is_served`.
