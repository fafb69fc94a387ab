# fronts2-4: two domains wrote one private volume that was plugged into both

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** The second domain overwrote the first's block.

**Cause.** libvirt runs no hook for a plugged disk, so both were ordinary clients of one gateway's bare name.

**Fix.** A QEMU only reads a private volume that a QEMU with another UUID already has open, until it lets go of that (`gateway/domains/plugged.rs`).

**What is left.** The gateway must see both processes, which it cannot over TCP or from inside a container.

**Test.** `leads/two-domains-write-one-plugged-volume.py`, which failed before the fix.
