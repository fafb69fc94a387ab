#!/bin/bash
# `replaced.sh OLD NEW SIGNAL`, as root: guests that release 0.2.0 was keeping out stay out after the step,
# and the others go on. SIGNAL stops the old daemons. Like guest.sh, it is run by hand.
if [ $$ != 1 ]; then
    old=$(realpath "$1") new=$(realpath "$2") exec unshare --net --mount --pid --fork --kill-child --mount-proc \
        bash "$(realpath "$0")" "$3"
fi
. "$(dirname "$0")/../old-clusters/common.sh"
signal=$1
cluster=(node-{0,1,2} monitor-{0,1,2})
declare -A pids
run() {
    for it; do
        "$PROGRAM" daemon "${it%-*}" "cluster/config/$it.toml" &
        pids[$it]=$!
    done
}
end() { for it in "${@:2}"; do kill "-$1" "${pids[$it]}" && wait "${pids[$it]}" || true; done; }
there() { qemu-io -f raw "nbd+unix:///$1?socket=cluster/gateway-1.sock" "${@:2}"; }

PROGRAM=$old
start --nodes 3 --gateways 2 --disk-size 1G --sparse
stop
run "${cluster[@]}" gateway-{0,1}
eventually holds 'it["groups"]["clean"] == it["groups"]["total"] > 0'
ballast volume create kept replaced later nbd --size 16M

kit=$here/../../../../../target/guest
cp -r "$kit/root" .
cp "$here/../../guests/init.sh" root/init
(cd root && find . | bin/busybox cpio -o -H newc >../initrd)
disks=()
for it in kept replaced later; do
    socket=$(ballast vhost add $it --dir cluster/gateway-0.vhost)
    disks+=(-chardev "socket,id=$it,path=$socket,reconnect=1" -device "vhost-user-blk-pci,chardev=$it")
done
coproc qemu {
    QEMU_MODULE_DIR=$kit/qemu exec "$kit/qemu/qemu-system-x86_64" -L "$kit/qemu" -nodefaults -display none -serial stdio \
        -accel tcg,thread=single -m 384M -object memory-backend-memfd,id=memory,size=384M,share=on \
        -machine memory-backend=memory -kernel "$kit/kernel" -initrd initrd -append 'console=ttyS0 quiet no_timer_check' "${disks[@]}"
}
guest() {
    [ $# = 0 ] || echo "$1" >&"${qemu[1]}"
    local line
    while read -r -t 120 line <&"${qemu[0]}" && [[ $line != *@status* ]]; do echo "guest: $line"; done
    [[ $line == *"@status 0"* ]]
}
progress() { guest "for d in $*; do"' : >/$d.done; until [ $(wc -l </$d.done) -ge 5 ]; do sleep 0.1; done; done'; }
guest
guest 'for d in vda vdb vdc; do (while sleep 0.1; do dd if=/dev/urandom of=/dev/$d bs=4k count=1 oflag=direct status=none && echo >>/$d.done; done) & done'
progress vda vdb vdc
stale=(--image-opts driver=nbd,server.type=unix,server.path=cluster/gateway-0.sock,export=nbd,reconnect-delay=600)
mkfifo orders
qemu-io "${stale[@]}" <orders >stale.log &
exec 7>orders
echo 'write -P 1 0 4k' >&7
eventually grep wrote stale.log

# The first gateway dies. One volume is written elsewhere, one is only read, and one stays open there.
end KILL gateway-0
echo 'write -P 1 0 4k' >&7
eventually there replaced -c 'write -P 2 0 4k'
eventually there later -c 'read 0 4k'
eventually there nbd -c 'write -P 2 0 4k'
qemu-io -f raw 'nbd+unix:///nbd?socket=cluster/gateway-1.sock' -c 'sleep 600000' &
eventually eval 'ballast volume info nbd | grep gateway-1'

# The step. The old guests' gateway comes back while no successor has any volume open.
end "$signal" gateway-1 "${cluster[@]}"
PROGRAM=$new
run "${cluster[@]}" gateway-1
eventually there later -c 'write -P 2 0 4k'
run gateway-0
progress vda
# QEMU waits up to 16 s between its tries.
sleep 20
end TERM gateway-0
lost=
for it in replaced later nbd; do there $it -c 'read -P 2 0 4k' || lost+=" $it"; done
[ -z "$lost" ]
for it in replaced later; do grep -m1 "taken over by another gateway: end the VM.*$it" cluster/logs/gateway-0.log; done
grep -m1 'refused a client: .*forget-guests.*nbd' cluster/logs/gateway-0.log
echo passed
