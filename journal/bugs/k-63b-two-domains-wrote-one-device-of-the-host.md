# k-63b: two domains could write one device of the host

**Found by** reading, as what the fix of [k-63](k-63-snapshots-and-block-devices.md) had left. It has not been played on a real device.

**Cause.** A host that connects to an attachment is one client, whichever of its domains sends a write. The hook let any number of them have that device.

**Fix.** The hook compares the domain's devices with those in libvirt's records of the running domains. It refuses one that is the same as another's, lies on it or lies beneath it, unless both are `<shareable/>`.
Separate partitions or logical volumes of one volume are let be. It looks at `prepare`, and again at `started` for two domains that start at once.
Notes of the hook's own were not built: they would miss a disk that had been plugged in, could outlive their domain, and need a gateway's directory that such a host may lack.

**Test.** `two_domains_do_not_write_the_same_blocks_of_one_device`, with a made-up sysfs and record.

**Cost.** Two domains that start at once may both be refused, just after their processors have started. A device of NBD is checked even if it is no volume.

**What is left, and cannot be mended.** `virsh attach-device` runs no hook, and the writes of both domains then reach the gateway on one connection. No code of Ballast's sees a difference from one domain.
`leads/two-domains-write-through-one-device-of-the-host.py` is expected to fail. It uses neither libvirt nor a real device: a QEMU that passes one connection on to two others stands in for the host's kernel. With the volume itself plugged into both, it passes.
