#!/bin/busybox sh
# The test guest's only process. It runs each line that comes from the console, and says how it went.
/bin/busybox --install -s /bin
mount -t devtmpfs dev /dev
mount -t proc proc /proc
mount -t sysfs sys /sys
# In the order in which they load. A kernel has no file for those that are built into it.
modules="virtio_ring virtio virtio_pci_legacy_dev virtio_pci_modern_dev virtio_pci virtio_blk failover net_failover virtio_net nvme-fabrics nvme-tcp dm-mod dm-crypt ecb xts"
for module in $modules; do
    file=/lib/modules/$(uname -r)/$module.ko
    [ ! -e $file ] || insmod $file
done
# The guest's loopback addresses are those of the machine that runs it.
if [ -e /sys/class/net/eth0 ]; then
    sysctl -qw net.ipv4.conf.eth0.route_localnet=1
    ip address add 10.0.2.15/24 dev eth0
    ip link set eth0 up
    ip route add 127.0.0.0/8 via 10.0.2.2
fi
stty -echo
while echo "@status $?" && read -r line; do
    eval "$line"
done
