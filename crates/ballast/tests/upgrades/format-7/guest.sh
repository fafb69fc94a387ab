#!/bin/bash
# `guest.sh OLD NEW SIGNAL`, as root: a Linux guest writes checked files through NBD, vhost-user-blk and
# NVMe while a cluster goes from release 0.2.0 to a later program. SIGNAL stops the old daemons: TERM or KILL.
# It needs a build of the old release, so it is run by hand, before each release that still converts.
if [ $$ != 1 ]; then
    old=$(realpath "$1") new=$(realpath "$2") exec unshare --net --mount --pid --fork --kill-child --mount-proc \
        bash "$(realpath "$0")" "$3"
fi
. "$(dirname "$0")/../old-clusters/common.sh"
signal=$1
nodes=(node-{0,1,2,3})
everyone=(gateway-0 "${nodes[@]}" monitor-{0,1,2})
declare -A pids

# Each daemon runs the program behind a link of its own, as if a package were installed on its host.
install() { for it in "${@:2}"; do ln -sf "$1" "ballast-$it"; done; }
run() {
    for it; do
        "$PWD/ballast-$it" daemon "${it%-*}" "cluster/config/$it.toml" &
        pids[$it]=$!
    done
}
end() { for it in "${@:2}"; do kill "-$1" "${pids[$it]}" && wait "${pids[$it]}" || true; done; }
change() { end TERM "${@:2}" && install "$@" && run "${@:2}"; }
says() { eventually grep -m1 "$2" "cluster/logs/$1.log"; }
is_whole() {
    holds 'all(m["state"] in ("leader", "follower") for m in it["monitors"]) and it["groups"]["clean"] == it["groups"]["total"]'
}
# Has the guest run a line, which must succeed.
guest() {
    [ $# = 0 ] || echo "$1" >&"${qemu[1]}"
    local line
    while read -r -t ${PATIENCE:-120} line <&"${qemu[0]}" && [[ $line != *@status* ]]; do echo "guest: $line"; done
    [[ $line == *"@status 0"* ]]
}
progress() { guest 'for d in $disks; do : >/$d.done; until [ $(wc -l </$d.done) -ge 5 ]; do sleep 0.1; done; done'; }

PROGRAM=$old
start --nodes 4 --disk-size 1G --sparse
stop
install "$old" "${everyone[@]}"
run "${everyone[@]}"
eventually is_whole
long=a-name-that-is-longer-than-a-serial-number
ballast volume create $long nbd nvme --size 128M
host=nqn.2014-08.org.nvmexpress:uuid:00000000-0000-4000-8000-000000000001
subsystem=$(ballast nvme allow nvme $host)
socket=$(ballast vhost add $long --dir cluster/gateway-0.vhost)

kit=$here/../../../../../target/guest
cp -r "$kit/root" .
cp "$here/../../guests/init.sh" root/init
(cd root && find . | bin/busybox cpio -o -H newc >../initrd)
coproc qemu {
    QEMU_MODULE_DIR=$kit/qemu exec "$kit/qemu/qemu-system-x86_64" -L "$kit/qemu" -nodefaults -display none -serial stdio \
        -accel tcg,thread=single -smp 2 -m 384M -object memory-backend-memfd,id=memory,size=384M,share=on \
        -machine memory-backend=memory -kernel "$kit/kernel" -initrd initrd -append 'console=ttyS0 quiet no_timer_check' \
        -chardev "socket,id=vhost,path=$socket,reconnect=1" -device vhost-user-blk-pci,chardev=vhost \
        -blockdev nbd,node-name=nbd,server.type=unix,server.path=cluster/gateway-0.sock,export=nbd,reconnect-delay=600 \
        -device virtio-blk-pci,drive=nbd -netdev user,id=net,ipv6=off -device virtio-net-pci,netdev=net,romfile=
}
guest
guest "/sbin/nvme connect -t tcp -a 127.3.0.1 -s 4420 -n $subsystem -q $host -I ${host##*:} --reconnect-delay 1 --ctrl-loss-tmo -1"
guest 'until [ -e /dev/nvme0n1 ]; do sleep 0.1; done'
guest 'disks="vda vdb nvme0n1"; names() { cat /sys/block/vda/serial; /sbin/nvme id-ctrl /dev/nvme0 | grep ^sn; /sbin/nvme ns-descs /dev/nvme0n1; }; names >/names'
guest 'for d in $disks; do mkdir /mnt/$d; /sbin/mke2fs -q -t ext4 /dev/$d && mount /dev/$d /mnt/$d || touch /failed; done'
# Each file is synced, and read back past the cache. Its sum is of the data in memory.
guest 'for d in $disks; do (i=0; until [ -e /enough ]; do i=$((i + 1)); f=/mnt/$d/$((i % 40)); head -c $((i * 37937 % 600000)) /dev/urandom >/$d.data; echo "$(md5sum </$d.data | cut -c-32)  $f" >$f.sum; dd if=/$d.data of=$f bs=64k conv=fsync status=none && dd if=$f bs=64k iflag=direct status=none | cmp - /$d.data || touch /failed; echo >>/$d.done; done) & done'
progress
ballast snapshot create nbd@before

# One host is upgraded early. Both sides say why they do not talk, and the host goes back.
change "$new" monitor-2 node-3
says monitor-2 'Release 0.2 cannot work with later ones'
says node-3 'Release 0.2 cannot work with later ones'
says monitor-0 'format 9, which Ballast 0.2.0 does not know'
install "$new" gateway-0
kill -USR2 "${pids[gateway-0]}"
says gateway-0 'not reloading: .*Release 0.2 cannot work with later ones'
progress
change "$old" monitor-2 node-3
eventually is_whole
progress

# The step itself. One node and one monitor are left running the old program for a while.
began=$EPOCHREALTIME
end "$signal" gateway-0 node-{0,1,2} monitor-{0,1}
stopped=$EPOCHREALTIME
install "$new" "${everyone[@]}"
run monitor-{0,1} node-{0,1,2} gateway-0
PROGRAM=$new
eventually io nbd@before -r -c 'read 0 128M'
serving=$EPOCHREALTIME
progress
says node-3 'format 9, which Ballast 0.2.0 does not know'
change "$new" monitor-2 node-3
eventually is_whole
progress

# The old program refuses what has been converted, and leaves it as it is.
end TERM monitor-2 node-3
sums() { cksum cluster/node-3.disk cluster/monitor-2/*; }
sums >before
for it in monitor-2 node-3; do
    if timeout 10 "$old" daemon "${it%-*}" "cluster/config/$it.toml" 2>said; then false; fi
    grep 'format 9.*Nothing has been changed' said
done
sums | diff before -
run monitor-2 node-3
eventually is_whole

guest 'touch /enough; wait; [ ! -e /failed ] && names | cmp - /names && ! dmesg | grep -i -E "EXT4-fs error|I/O error, dev"'
guest 'for d in $disks; do umount /mnt/$d && /sbin/e2fsck -fn /dev/$d && mount /dev/$d /mnt/$d || touch /failed; done'
guest '[ ! -e /failed ] && cat /mnt/*/*.sum | md5sum -c -s && ls /mnt/*/*.sum | wc -l'
ballast scrub --wait --json | grep '"corrupt":0'
echo "[$began, $stopped, $serving]" | json '"passed: stopping took %.1f s, and it served again %.1f s later" % (it[1] - it[0], it[2] - it[1])'
