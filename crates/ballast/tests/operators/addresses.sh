# Runs in network, mount and process namespaces of its own, so everything ends with it.
# Each machine has the same address on its default route, as guests behind NAT have. The cluster's
# traffic is routed by its source. The first machine has two addresses in the cluster.
PATH=$(dirname "$PROGRAM"):$PATH:/sbin
trap '[ $? = 0 ] || tail -n 20 *.log' EXIT
export BALLAST_CLUSTER=cluster
mount -t tmpfs tmpfs /run
mount -t tmpfs tmpfs /dev/shm
ip link set lo up
ip link add switch up type bridge
ip address add 192.0.2.100/24 dev switch
ip address add 198.51.100.1/32 dev lo
for n in 1 2 3; do
    mkdir m$n
    ip netns add m$n
    ip link add port$n up master switch type veth peer name eth0 netns m$n
    ip -n m$n -batch - <<END
link set lo up
link set eth0 up
address add 192.0.2.$n/24 dev eth0
link add nat0 up type veth peer name nat1
link set nat1 up
address add 10.0.2.15/24 dev nat0
route add default via 10.0.2.2
rule add from 192.0.2.0/24 table 7
route add 198.51.100.1 via 192.0.2.100 table 7
END
done
ip -n m1 address add 192.0.2.11/24 dev eth0

eventually() { for _ in $(seq 600); do "$@" && return; sleep 0.2; done; false; }
nodes_up() { [ "$(ballast node list | grep -c ' up ')" = $1 ]; }
# The machine, the host's name, and the last part of the address.
add_node() {
    truncate -s 256M $1/$2
    # Only `join` would go through the NAT, so this route stands in for that.
    ip -n $1 route add 198.51.100.1 via 192.0.2.100
    ip netns exec $1 ballast join $(ballast token node) --config-dir $1 --sparse --disk $1/$2 --name $2 --host $2 --address 192.0.2.$3
    ip -n $1 route delete 198.51.100.1
    ip netns exec $1 ballast daemon node $1/$2.toml 2>>$2.log &
}

ballast init --dir cluster --state-dir $PWD/state --monitor 198.51.100.1
ballast daemon monitor cluster/monitors/monitor-0/monitor-0.toml 2>monitor.log &
eventually ballast status
for n in 1 2 3; do add_node m$n store$n $n; done
eventually nodes_up 3
add_node m1 renamed 11
eventually nodes_up 4
ballast tree | tee tree
grep 'host store1 .* 2 of 2 up' tree
[ $(grep -c 'host store[23] .* 1 of 1 up' tree) = 2 ]
ballast status --wait | grep ^Healthy
