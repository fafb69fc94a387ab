# fronts2-5: a gateway in a container let a replaced VM write

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** With the gateway in a PID namespace of its own, an old QEMU came back after a restart, and overwrote its successor's block.

**Cause.** The kernel gives such a gateway no pid for its clients, so they all looked alike.

**Fix.** It knows each by the inode of its `SO_PEERPIDFD`.

That is unique only from Linux 6.9 on. So in format 10 such a client [does not write a bare name](../refusals.md#clients-that-cannot-be-seen) at all, unless `trust-bare-names` is on. The script shows that with `old-kernel`.

**What is left** is a client on a TCP port on loopback whose process cannot be seen, and which changes its user or control group.

**Test.** `leads/a-gateway-in-a-container-lets-a-replaced-vm-write.py`, which failed before the fix.
