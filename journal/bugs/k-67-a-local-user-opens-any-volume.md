# k-67: any local user opened every volume through a port on loopback

**Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** Plain NBD has no credentials. A gateway that `join` has set up has only a Unix socket, which is limited to a group, but `up` and the setting `nbd` opened a port to every local user.

**Fix.** The gateway asks the kernel whose each connection is, and admits root, its own user and the group `ballast-guests` (`local_users.rs`). We had thought that this needed a new setting, but the manual already puts QEMU's user in that group.
The kernel can describe a closed socket as root's, and describes a listener if it finds no connection, so neither counts.

To refuse at once would have cut off a running guest at its gateway's next restart. So a user who is connected at any time before `upgrade finish` is logged, and admitted until the machine reboots.

**Tests.** `any-local-user-opens-a-loopback-port.py` and `a-user-from-0.3-loses-its-disk.py` both fail without the fix.

**Cost.** Other users, and those of tunnels, must join the group. A gateway needs `AF_NETLINK` and the kernel's `tcp_diag` to serve such a port.

**Still open.** A member of the group opens every volume of its gateway. libvirt's guests share one user, so neither this check nor a socket for each attachment can tell them apart, and a token shows in `ps`.
The first script's case `member` is expected to fail.
