# libvirt's hook passed over disks that it did not recognise

**Seen.** With `/var/run/ballast` in a disk's path, the hook did nothing and succeeded. On vhost-user-blk `virsh create` then hung, and on NBD a migration failed.

**Cause.** It compared paths as text, and looked only at each disk's first `<source>`.

**Now** (`cli/libvirt/disks.rs`). The gateway leaves a note of its NBD addresses among its vhost sockets, so the hook knows them even while it is down.

| spelling | the hook |
| --- | --- |
| links, `..` and bind mounts, even to a socket that is yet to be made | handles it |
| loopback TCP, or a second gateway's sockets | handles it |
| a backing store, or the firmware's variables | handles it. One that only an image's header names is checked at `start`, when libvirt has read that |
| this machine's name or outside address | refuses it. After a migration that address would still lead to the source's gateway, where nothing could stop a mirror |
| `<qemu:commandline>` | refuses it, unless the name has a token |
| another machine's gateway, or a block device of the host | leaves it alone |

We thought of asking each NBD server whether it is Ballast, which would cover the last row's first case. But `qemu-nbd` exits by default when its first client leaves, so that would break other people's disks.

**Tests.** `a_disk_is_attached_however_its_address_is_spelt` and `a_volume_that_only_an_images_header_names_is_checked_too` run real libvirt. The tables in `disks.rs` have the other spellings.
