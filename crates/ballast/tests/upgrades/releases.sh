# `record FILE` fills a small cluster, kills it, and packs what it leaves. `open FILE` starts from that.
# `refuse FILE` tries each way of using a record that is too old.
set -o pipefail
# It has a network of its own, as the monitors' state names their addresses.
PATH=$PATH:/sbin
ip link set lo up
# And markers of its own. Every record is of one cluster, so another run's would convict these disks.
markers=/dev/shm/ballast-$EUID
mkdir -p -m 700 "$markers"
mount -t tmpfs -o mode=700 tmpfs "$markers"
export BALLAST_CLUSTER=$PWD/cluster
ballast() { timeout 300 "$PROGRAM" "$@"; }
field() { sed -n "s/.*\"$1\": \"\?\([^\",]*\).*/\1/p" cluster/cluster.json; }
trap '[ $? = 0 ] || tail -n 20 up.log cluster/logs/* >&2; [ -z "$up" ] || stop' EXIT
start() {
    "$PROGRAM" up --dir cluster --nodes 4 --disk-size 96M --sparse >up.log 2>&1 &
    up=$!
    for _ in $(seq 1500); do [ -e cluster/cluster.json ] && break || kill -0 $up; sleep 0.2; done
    nbd=$(field nbd)
}
stop() { kill $up; wait $up; up=; }
io() { qemu-io -f raw "$nbd/$1" "${@:2}" >/dev/null; }
# Each line is the name of an export, and a hash of all that it holds.
contents() { for name; do echo "$name $(nbdcopy "$nbd/$name" - | sha256sum)"; done; }

if [ $1 = record ]; then
    start
    ballast volume create plain gone --size 16M
    ballast volume create shared --size 1M --shared
    io plain -c 'write -P 1 0 6M' -c 'write -P 2 512 1536' -c 'write -P 3 15M 4K'
    ballast snapshot create plain@first
    io plain -c 'write -P 4 4K 8K' -c 'discard 1M 1M' -c 'write -z 3M 64K'
    ballast snapshot create plain@second
    ballast volume clone plain@first clone
    io gone -c 'write -P 5 0 1M'
    ballast volume delete gone --yes
    ballast volume limit shared --iops 5000
    ballast config set rebuild-after 7min
    # Enough small writes for checkpoints, so that the record has an image as well as a journal.
    for n in $(seq 0 2999); do echo "write -P $((n % 200)) $((n * 7 % 2048 * 4))K 4K"; done | io clone
    io shared -c 'write -P 6 0 4K'
    contents plain plain@first plain@second clone shared >contents
    ballast monitor backup backup
    # One node stops in good order, and the rest are killed.
    pids=($(field pid))
    kill ${pids[3]}
    while kill -0 ${pids[3]} 2>/dev/null; do sleep 0.1; done
    kill -KILL ${pids[@]:0:3} ${pids[@]:4}
    stop
    tar --create --sparse --xz --owner=0 --group=0 --numeric-owner -f "$2" contents backup cluster/node-?.disk cluster/monitor-?
    exit
fi

inventories() { for n in 0 1 2 3; do ballast node inventory cluster/config/node-$n.toml >node-$n; done; }

if [ $1 = refuse ]; then
    # A restore needs inventories, which only disks of the present format give.
    start
    stop
    inventories
    rm -r cluster/monitor-? cluster/node-?.disk
    tar --extract --no-same-owner -f "$2"
    format=$(basename "$2" .tar.xz | tr - ' ')
    sums() { cksum backup cluster/node-?.disk cluster/monitor-?/*; }
    sums >before
    refused() {
        if ballast "$@" >said 2>&1; then false; fi
        cat said >&2
        grep "$format, .* Nothing has been changed.* copy the volumes to a new cluster" said
        sums | diff before -
    }
    refused daemon node cluster/config/node-0.toml
    refused daemon monitor cluster/config/monitor-0.toml
    refused node inventory cluster/config/node-1.toml
    refused monitor restore cluster/config/monitor-1.toml backup node-?
    refused up --dir cluster --nodes 4 --disk-size 96M --sparse
    exit
fi

check() {
    ballast status --wait
    contents $(cut -d' ' -f1 contents) | diff contents -
    ballast volume info shared | grep '5000 operations'
    ballast config show | grep 7m
    ballast scrub --wait --json | grep '"corrupt":0'
}
tar --extract --no-same-owner -f "$2"
start
check
ballast upgrade finish --yes
ballast volume create later --size 1M
io later -c 'write -P 7 0 1M' -c 'read -P 7 0 1M'
stop

# The backup is as good as the state.
rm -r cluster/monitor-?
inventories
ballast monitor restore cluster/config/monitor-0.toml backup node-?
start
check
