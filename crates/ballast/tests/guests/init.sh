#!/bin/busybox sh
# The test guest's only process. It runs each line that comes from the console, and says how it went.
/bin/busybox --install -s /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
for module in virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk; do
    insmod /lib/modules/$module.ko
done
stty -echo
while echo "@status $?" && read -r line; do
    eval "$line"
done
