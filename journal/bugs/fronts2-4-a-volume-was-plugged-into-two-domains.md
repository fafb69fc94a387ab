# fronts2-4: two domains wrote one private volume that was plugged into both

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** The second domain overwrote the first's block.

**Cause.** libvirt runs no hook for a plugged disk, so both were ordinary clients of one gateway's bare name.

**Fix.** A QEMU only reads a private volume that a QEMU with another UUID already has open, until it lets go of that (`gateway/domains/plugged.rs`).

**Test.** `leads/two-domains-write-one-plugged-volume.py`, which failed before the fix. So did `two-qemus-write-one-private-volume.py tcp`, until the rule also covered a process that can be seen on loopback.

**In a container** the gateway cannot see those arguments. So in format 10 such a client of its Unix sockets [does not write a bare name](../refusals.md#clients-that-cannot-be-seen). The second script shows that with `container`.

**What is left** takes `trust-loopback`. On a TCP port on loopback, two processes that cannot be seen are like two jobs of fio. [A default that closed such connections](../replaced-clients.md#clients-on-tcp) was built, and killed three of four jobs.
