# fronts5-5: a former owner wrote beside the next

**Found by** [a check of the clients and connectors](../checks/fronts5.md).

**How it showed.** A domain's private volume was unplugged and detached, and a second domain on that hypervisor started with it. When it was plugged into the first again, both wrote it, and nothing warned of that.

**Cause.** The first domain's `.held` and `.clients` notes outlived the detach. `clients::meet` asks every domain that has a note, so it took that QEMU for the holder of the attachment.

**Fix.** When a domain's QEMU first comes through its attachment of a private volume, it takes the place of the clients in every other domain's note of that volume. A former owner is then a stranger, and only reads.

**What we did not do.** To remove the other domains' notes would have been simpler. But `.held` is also how the hook knows that a domain once had an attachment. Without it a replaced VM's save or departure could pass for a plugged writer's. So [fronts5-4](fronts5-4-a-disk-that-is-plugged-back-spoils-an-image.md) stays open.

**Test.** `leads/a-former-owner-writes-beside-the-next.py`, which failed before the fix.

**A wrong guess.** The first fix asked for an exclusive grant, which a migration's target lacks. So it missed an owner that had arrived by migration. That case was checked by hand, and has no test.

**Over TCP** no client is taken for a domain's QEMU, so the notes stayed. They are now replaced by whoever comes through a private volume's attachment while its domain starts. The script shows that with `tcp`.
To replace them at the attach itself was not built. The gateway does not know there whether the volume is private, and on a shared one that would shut the first domain out after an unshare.

**What is left.** If both domains use TCP, they look alike.

The gateway must see its clients' processes, as for [fronts2-4](fronts2-4-a-volume-was-plugged-into-two-domains.md). By reading, a domain that was started beside the owner while the volume was shared still passes for that owner, if its disk is unplugged, made private and plugged back.
