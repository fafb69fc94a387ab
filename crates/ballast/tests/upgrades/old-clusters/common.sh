# What record.sh and open.sh share. Each runs in a network, a /dev/shm and a process table of its own,
# so every record has the same addresses and paths.
set -euxo pipefail
PATH=$PATH:/sbin
here=$(realpath "$(dirname "$0")")
ip link set lo up
mount -t tmpfs tmpfs /dev/shm
mkdir /dev/shm/record
cd /dev/shm/record
export BALLAST_CLUSTER=$PWD/cluster
markers=/dev/shm/ballast-$EUID
nbd=nbd://127.0.0.1:10809
trap '[ $? = 0 ] || tail -n 25 up.log cluster/logs/* >&2' EXIT

ballast() { timeout 120 "$PROGRAM" "$@"; }
# Prints a Python expression of `it`, which is the JSON on standard input.
json() { /usr/bin/python3 -c "import json, sys; it = json.load(sys.stdin); print($1)"; }
eventually() {
    local deadline=$((SECONDS + ${PATIENCE:-120}))
    until "$@"; do
        ((SECONDS < deadline)) || return
        sleep 0.1
    done
}
# Whether this Python expression holds of the cluster's status.
holds() { [ "$(ballast status --json | json "$1")" = True ]; }
launch() {
    rm -f cluster/cluster.json
    "$PROGRAM" up --dir cluster "$@" >up.log 2>&1 &
    up=$!
}
start() {
    launch "$@"
    eventually eval '[ -e cluster/cluster.json ] || ! kill -0 $up'
    kill -0 $up
}
stop() { kill $up && wait $up; }
io() { qemu-io -f raw "$nbd/$1" "${@:2}" >/dev/null; }
# Each line is the name of an export, and a hash of all that it holds.
contents() { for it; do echo "$it $(timeout 120 nbdcopy "$nbd/$it" - | sha256sum)"; done; }
inventories() { for n in 0 1 2 3; do ballast node inventory cluster/config/node-$n.toml >"$1-$n"; done; }
# From this backup, and the inventories whose names begin so.
restore() {
    rm -r cluster/monitor-?
    ballast monitor restore cluster/config/monitor-0.toml "$1" "$2"-?
}
# What these commands print, one JSON value to a line.
facts() {
    for line in 'config show' 'credential list' 'token list' 'snapshot list plain' \
        'volume info plain' 'volume info clone' 'volume info shared' 'volume info partial'; do
        ballast $line --json
    done
}
