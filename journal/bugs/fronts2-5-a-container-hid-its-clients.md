# fronts2-5: a gateway in a container let a replaced VM write

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** With the gateway in a PID namespace of its own, an old QEMU came back after a restart, and overwrote its successor's block.

**Cause.** The kernel gives such a gateway no pid for its clients, so they all looked alike.

**Fix.** It knows each by the inode of its `SO_PEERPIDFD`.

**What is left.** That is unique only from Linux 6.9 on. On an older kernel the container needs the host's PID namespace. Without it, an old client's return looks just like that of a guest which outlives two restarts, as in k-61, and to refuse it would break P116. The script is expected to fail with `old-kernel`.

**Test.** `leads/a-gateway-in-a-container-lets-a-replaced-vm-write.py`, which failed before the fix.
