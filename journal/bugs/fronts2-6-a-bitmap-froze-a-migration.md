# fronts2-6: a domain cannot migrate if QEMU itself writes on the target

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** The volume held a qcow2 image with a persistent bitmap. The domain stayed paused on both hosts, and `status` named no write.

**Cause.** QEMU marks the bitmap before the guest runs. That write waits for the source's release, which waits for the guest to run.

**Fix, in part.** The witness refuses a write that has waited 20 s for libvirt to decide. The migration then fails, and the guest goes on at its source.

**What is left.** Such a domain cannot migrate, and `status` is silent for those 20 s. To let the write through would give the target the volume while libvirt can still resume the source.

**Test.** `leads/a-bitmap-freezes-a-migration.py` is expected to fail, and must pass with `anywhere`.
