# k-67: whoever reaches a gateway's NBD socket or port opens its volumes

**This bug is open.** **Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** Plain NBD has no credentials. A gateway that `join` has set up has only a Unix socket, which is limited to a group, but `up` and the setting `nbd` open a port to every local user. A token shows in `ps`, so it is no secret.

**No fix has been tried.** To check the user behind a loopback connection would refuse a QEMU that runs as its own user, or comes through a tunnel, so it needs a new setting. It would not tell libvirt's guests apart either, since they share a user.
That takes a socket for each attachment, which NBD lacks.

**Test.** `any-local-user-opens-a-loopback-port.py` is expected to fail.
