# Runs in network, mount and process namespaces of its own, so everything ends with it.
PATH=$(dirname "$PROGRAM"):$PATH:/sbin
trap '[ $? = 0 ] || tail -n 20 *.log' EXIT
mount -t tmpfs tmpfs /run
ip link set lo up
ip link add switch up type bridge
ip address add 192.0.2.100/24 dev switch
for n in 1 2 3 4 5; do
    ip netns add m$n
    ip link add port$n up master switch type veth peer name eth0 netns m$n
    ip -n m$n address add 192.0.2.$n/24 dev eth0
    ip -n m$n link set eth0 up
    ip -n m$n link set lo up
done

declare -A pid
on() { ip netns exec "$@"; }
run() { ip netns exec $1 ballast daemon $2 $1/$3.toml 2>>$3.log & pid[$3]=$!; }
run_monitor() { install -D -m 640 -t $1 cluster/monitors/$2/*; run $1 monitor $2; }
destroy() { for name; do kill -KILL ${pid[$name]}; wait ${pid[$name]} || rm -rf state/$name; done; }
eventually() { for _ in $(seq 600); do "$@" && return; sleep 0.2; done; false; }
voters() { [ "$(ballast monitor list | grep -cE 'leader|follower')" = $1 ]; }
add_node() {
    truncate -s 256M $1/$2
    on $1 ballast join ${token:-$(ballast token node)} --config-dir $1 --disk $1/$2 --name $1-$2 --host $1 --rack $1
    run $1 node $1-$2
}
nodes_up() { [ "$(ballast node list | grep -c ' up ')" = $1 ]; }
is_in_three_racks() { [ "$(ballast volume locate disk 0 | grep acting | grep -o 'm[123]' | sort -u | wc -l)" = 3 ]; }
guest() { on m4 qemu-io -f raw 'nbd+unix:///disk?socket=m4/nbd.sock' -c "$1"; }

ballast init --dir cluster --failure-domain rack --state-dir $PWD/state --monitor 192.0.2.1 --monitor 192.0.2.2 --monitor 192.0.2.3
export BALLAST_CLUSTER=cluster
for n in 1 2 3; do run_monitor m$n monitor-$((n - 1)); done
eventually voters 3

ballast config set failure-domain host
older_token=$(ballast token node)
ballast config set failure-domain rack
token=$(ballast token node)
for n in 1 2 3; do for disk in a b; do add_node m$n $disk; done; done
on m1 ballast join $token --config-dir m1 --disk m1/a 2>&1 | grep -q 'pass --rack'
truncate -s 256M m1/rackless
on m1 ballast join $older_token --config-dir m1 --disk m1/rackless --name rackless 2>&1 | grep -q 'pass --rack'
unset token
on m4 ballast join "$(ballast token gateway)" --config-dir m4 --name hypervisor
run m4 gateway hypervisor
timeout 120 ballast status --wait
ballast volume create disk --size 64M
guest 'write -P 5 0 32M'
# Any node may lag for a moment.
eventually is_in_three_racks

# Beyond loopback, metrics need a credential. Prometheus finds the nodes and monitors by itself.
ballast credential issue read-only prometheus -o prometheus.pem
scrape() { curl -fsS --noproxy '*' --cacert prometheus.pem --resolve metrics.ballast:7412:192.0.2.4 "$@"; }
scrape --cert prometheus.pem https://metrics.ballast:7412/metrics | grep -q 'open_volumes'
for wrong in http: https: '--cert m1/m1-a.pem https:'; do
    if scrape $wrong//metrics.ballast:7412/metrics; then exit 1; fi
done
sed 's/10.0.[0-2].1:/192.0.2.1:/; s/hypervisor1/192.0.2.4/' "$PACKAGING/prometheus/prometheus.yml" >prometheus.yml
cp "$PACKAGING/prometheus/alerts.yml" .
prometheus --config.file=prometheus.yml --storage.tsdb.path=data --web.listen-address=192.0.2.100:9090 2>prometheus.log &
scraped() { promtool query instant http://192.0.2.100:9090 "count(ballast_daemon_info) == $1" | grep '=>'; }
eventually scraped 10
kill $!

# A machine is reinstalled, and keeps its disk.
destroy m1-a
eventually nodes_up 5
ballast credential revoke m1-a
ballast credential issue node m1-a -o m1/m1-a.pem
run m1 node m1-a
eventually nodes_up 6

# A monitor's machine dies, and another takes its place. Then a second can fail.
destroy monitor-2
ballast monitor remove monitor-2
ballast monitor add spare 192.0.2.5 --state-dir $PWD/state
run_monitor m5 spare
eventually voters 3
destroy monitor-0
ballast volume create after-replacement --size 1M
run m1 monitor monitor-0
eventually voters 3

# Every monitor is lost. Writes made since the backup are not, nor is a node that joined since.
ballast monitor backup backup
add_node m3 c
eventually nodes_up 7
guest 'write -P 6 32M 32M'
destroy monitor-0 monitor-1 spare
for config in m1/monitor-0 m2/monitor-1; do
    sed -i '/^\[monitors\]/,$d' $config.toml
    sed -n '/^\[monitors\]/,$p' m5/spare.toml >>$config.toml
done
nodes=$(echo m{1,2,3}-{a,b} m3-c)
destroy hypervisor $nodes
for node in $nodes; do ballast node inventory ${node%-*}/$node.toml >$node.json; done
ballast monitor restore m1/monitor-0.toml backup *.json
run m1 monitor monitor-0
run m2 monitor monitor-1
run m5 monitor spare
eventually voters 3
for node in $nodes; do run ${node%-*} node $node; done
run m4 gateway hypervisor
timeout 120 ballast status --wait
ballast volume info after-replacement
guest 'read -P 5 0 32M'
guest 'read -P 6 32M 32M'
ballast monitor list | grep -q spare

# The next to join must not be given that node's number.
add_node m2 c
eventually nodes_up 8
