# k-63: the hook checked neither snapshots nor the host's block devices

**Found by** a reading of the manual at 62589170. Its third part was [leads-5](leads-5-another-machines-gateway.md).

**How it showed.** A domain that read a snapshot was saved. The snapshot was deleted and taken again, and the image was restored onto other data. A domain that wrote a volume as a block device of its host got no attachment, and no check at all.

**Cause.** The hook took snapshots to be unchangeable, though their names are not. It looked only at sockets.

**Fix.** Saves are recorded on snapshots as on any volume that is only read, and `volume confirm` takes a snapshot's name. The first version checked only at `prepare`, and its test failed: libvirt names a backing store from an image's header only at `start`. The hook follows a block device through sysfs, beneath partitions and mapped devices, and refuses a bare name that the domain would write. Nova's domains are exempt, since Cinder ends their hosts' rights.

**Tests.** `an_image_is_restored_only_onto_the_snapshot_that_it_was_saved_with`, under libvirt. `a_bare_name_is_found_beneath_partitions_and_mapped_devices` uses a made-up sysfs, and the hook has not met a real device.

**Cost.** An image that was saved before format 9 needs its snapshots confirmed too.

**The second fix.** sysfs does not say which server is behind `/dev/nbdN`. The hook now refuses every writable disk on such a device, unless its alias begins with `ua-unchecked`. That costs one edit to a domain whose device has nothing to do with Ballast. The same made-up sysfs tests it.

**What is left.** An image that comes through a pipe is not checked if only headers name the domain's volumes. Two domains on one device of the host are [k-63b](k-63b-two-domains-wrote-one-device-of-the-host.md).
