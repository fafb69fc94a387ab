# Runs in network, mount and process namespaces of its own, so everything ends with it.
PATH=$(dirname "$PROGRAM"):$PATH:/sbin
trap '[ $? = 0 ] || tail -n 20 *.log' EXIT
mount -t tmpfs tmpfs /run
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
guest() { on m4 qemu-io -f raw 'nbd+unix:///disk?socket=m4/nbd.sock' -c "$1"; }

ballast init --dir cluster --state-dir $PWD/state --monitor 192.0.2.1 --monitor 192.0.2.2 --monitor 192.0.2.3
export BALLAST_CLUSTER=cluster
for n in 1 2 3; do run_monitor m$n monitor-$((n - 1)); done
eventually voters 3

token=$(ballast token node)
for n in 1 2 3; do
    for disk in a b; do
        truncate -s 256M m$n/$disk
        on m$n ballast join $token --config-dir m$n --disk m$n/$disk --name m$n-$disk --host m$n
        run m$n node m$n-$disk
    done
done
on m4 ballast join "$(ballast token gateway)" --config-dir m4 --name hypervisor
run m4 gateway hypervisor
timeout 120 ballast status --wait
ballast volume create disk --size 64M
guest 'write -P 5 0 32M'
[ "$(ballast volume locate disk 0 | grep acting | grep -o 'm[123]' | sort -u | wc -l)" = 3 ]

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

# Every monitor is lost. Writes made since the backup are not.
ballast monitor backup backup
guest 'write -P 6 32M 32M'
destroy monitor-0 monitor-1 spare
for config in m1/monitor-0 m2/monitor-1; do
    sed -i '/^\[monitors\]/,$d' $config.toml
    sed -n '/^\[monitors\]/,$p' m5/spare.toml >>$config.toml
done
destroy hypervisor m{1,2,3}-{a,b}
for n in 1 2 3; do for disk in a b; do ballast node inventory m$n/m$n-$disk.toml >m$n-$disk.json; done; done
ballast monitor restore m1/monitor-0.toml backup *.json
run m1 monitor monitor-0
run m2 monitor monitor-1
run m5 monitor spare
eventually voters 3
for n in 1 2 3; do for disk in a b; do run m$n node m$n-$disk; done; done
run m4 gateway hypervisor
timeout 120 ballast status --wait
ballast volume info after-replacement
guest 'read -P 5 0 32M'
guest 'read -P 6 32M 32M'
