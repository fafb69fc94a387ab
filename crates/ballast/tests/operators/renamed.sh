# Runs in network, mount and process namespaces of its own, so everything ends with it.
# The machines share a kernel and /etc/machine-id, so they are more alike than any clones.
PATH=$(dirname "$PROGRAM"):$PATH:/sbin
trap '[ $? = 0 ] || tail -n 20 *.log' EXIT
export BALLAST_CLUSTER=cluster
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /dev/shm
ip link set lo up
ip link add switch up type bridge
ip address add 192.0.2.100/24 dev switch
for n in 1 2 3; do
    mkdir m$n
    ip netns add m$n
    ip link add port$n up master switch type veth peer name eth0 netns m$n
    ip -n m$n address add 192.0.2.$n/24 dev eth0
    ip -n m$n link set eth0 up
    ip -n m$n link set lo up
done
ip -n m1 address add 192.0.2.11/24 dev eth0

declare -A pid
run() { ip netns exec $1 ballast daemon node $1/$2.toml 2>>$2.log & pid[$2]=$!; }
eventually() { for _ in $(seq 600); do "$@" && return; sleep 0.2; done; false; }
nodes_up() { [ "$(ballast node list | grep -c ' up ')" = $1 ]; }
# The machine, its name just now, the role, and the rest of the command.
join() {
    ip netns exec $1 unshare --uts sh -c \
        "hostname $2; ballast join $(ballast token $3) --config-dir $1 ${*:4}"
}
add_node() {
    truncate -s 256M $1/$3
    join $1 $2 node --sparse --disk $1/$3 "${@:4}"
    run $1 $2-$3
}
is_one_domain() {
    eventually nodes_up 5
    eventually ballast node ok-to-stop store1
    ballast status --wait | grep ^Healthy
    for chunk in $(seq 0 4 252); do
        ballast volume locate disk ${chunk}M | grep acting | grep -o store1 | wc -l | grep -qx 1
    done
    ballast tree | grep 'host store1 .* 3 of 3 up'
}

ballast init --dir cluster --state-dir $PWD/state --monitor 192.0.2.100
ballast daemon monitor cluster/monitors/monitor-0/monitor-0.toml 2>monitor.log &
eventually ballast status
for n in 1 2 3; do add_node m$n store$n a; done
ballast status --wait
ballast volume create disk --size 256M

add_node m1 store1.example.org b
add_node m1 store1-new c --address 192.0.2.11
is_one_domain
ballast events | grep 'store1-new-c .* it is on store1 '

ballast maintenance begin store1.example.org | grep '(3 nodes)'
for node in store1-new-c store1.example.org-b store1-a; do kill ${pid[$node]}; wait ${pid[$node]}; done
rm -r /dev/shm/ballast*/*-store1*
for node in store1-new-c store1.example.org-b store1-a; do run m1 $node; done
ballast maintenance end store1 --wait
is_one_domain

join m2 store2 gateway
join m2 store2.example.org gateway | grep '^store2 had already joined'
join m2 store2-new gateway --name store2-new | grep '^store2 had already joined'
[ "$(grep -l nbd-socket m2/*.toml)" = m2/store2.toml ]
