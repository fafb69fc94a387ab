# `open.sh FORMAT NAME` starts $PROGRAM on a record, and checks all that it holds. `../old_clusters.rs` runs it.
. "$(dirname "$0")/common.sh"
format=$1 name=$2
tar --extract --no-same-owner -f "$here/../format-$format/$name.tar.xz"
mkdir cluster/logs

# The record's credentials are good for five years, so its programs run just after it was made.
export FAKETIME=$(printf %+d $(($(cat date) + 600 - $(date +%s)))) FAKETIME_DONT_FAKE_MONOTONIC=1 NO_FAKE_STAT=1
library=$(echo /usr/lib/*/faketime/libfaketime.so.1)
[ -e "$library" ]
printf '#!/bin/sh\nLD_PRELOAD=%s exec %s "$@"\n' "$library" "$PROGRAM" >program
chmod +x program
PROGRAM=$PWD/program

format_of() { od -An -tu1 -j8 -N1 "cluster/$1.disk" | tr -d ' '; }
# Not for the right of a `&&`, nor for `!`, where a failure would not end the script.
refused() {
    if "${@:2}" >said 2>&1; then false; fi
    grep "$1" said
}
daemons=()
# From the old program's configuration, which `up` would write anew.
daemon() {
    for it; do
        "$PROGRAM" daemon "${it%-*}" "cluster/config/$it.toml" &
        daemons+=($!)
    done
}
check_contents() {
    contents $(cut -d' ' -f1 contents) | diff contents -
    [ ! -e acknowledged ] || /usr/bin/python3 -m nbd -u $nbd/busy -c 'for n in map(int, open("acknowledged")):
    assert h.pread(4096, n * 4096) == n.to_bytes(2, "big") * 2048, n'
}
# Every field that the old program printed has the same value, but for those that count a use.
check_facts() {
    facts | /usr/bin/python3 -c 'import json, sys
def check(old, new, path):
    if isinstance(old, dict):
        for key in old.keys() - {"uses", "open", "open_on", "activity", "reserve_percent", "used_with", "import_remedy"}:
            check(old[key], new[key], f"{path}/{key}")
    elif isinstance(old, list):
        if path == "/1" and sys.argv[1] == "8 stopped":
            # Its order to renew is still in the log, so a monitor that starts without a quorum obeys it again.
            new = [it for it in new if it["role"] != "monitor" or it["serial"] in {it["serial"] for it in old}]
        for at, pair in enumerate(zip(old, new, strict=True)):
            check(*pair, f"{path}/{at}")
    else:
        assert old == new, (path, old, new)
check([*map(json.loads, open("facts"))], [*map(json.loads, sys.stdin)], "")' "$format $name"
}
check() {
    ballast status --wait
    holds 'it["format"] == 9'
    check_contents
    check_facts
    ballast --credential reader.pem status
    refused 'revoked\|refused' ballast --credential dismissed.pem status
    refused import io partial -c 'read 0 4K'
    ballast scrub --wait --json | grep '"corrupt":0'
}
# It can do more than read. The data goes through old layers, and the streams are the old program's.
use() {
    ballast volume delete partial --yes
    ballast snapshot import whole.stream copy
    ballast snapshot import increment.stream copy
    contents copy@first copy@second | sed s/copy/plain/ | diff <(grep '^plain@\(first\|second\)' contents) -
    ballast snapshot delete plain@first --yes
    sed -i /^plain@first/d contents
    io busy -c 'write -P 20 15M 1M' -c 'read -P 20 15M 1M'
    check_contents
}

case $name in
stopped)
    # The host has not restarted. Its markers let two monitors of three go on, as after any restart.
    cp -a markers $markers
    sed -i "s/$(cat boot_id)/$(cat /proc/sys/kernel/random/boot_id)/" $markers/*
    # An archive cannot hold a socket.
    /usr/bin/python3 -c 'import socket; socket.socket(socket.AF_UNIX).bind("cluster/gateway-0.vhost/shared.sock")'

    # One monitor is no quorum, so no disk is converted.
    daemon monitor-0 node-{0,1,2} gateway-0
    eventually grep 'waiting for other monitors' cluster/logs/monitor-0.log
    for node in node-{0,1,2}; do [ $(format_of $node) = $format ]; done
    daemon monitor-1
    eventually io shared -c 'read 0 4K'
    check_contents
    for node in node-{0,1,2}; do [ $(format_of $node) = 9 ]; done
    # Those that were away join later.
    daemon monitor-2 node-3
    eventually holds 'all(m["state"] in ("leader", "follower") for m in it["monitors"])'
    check
    [ $(format_of node-3) = 9 ]
    grep 'shared' <(ballast vhost list --dir cluster/gateway-0.vhost)
    kill "${daemons[@]}"
    wait "${daemons[@]}"

    # The old backup, with inventories of the converted disks.
    inventories inventory
    restore backup inventory
    start
    check
    truncate -s 96M new.disk
    ballast join "$(cat token)" --disk new.disk --name new --host new --address 127.2.0.99 --config-dir new --sparse
    ;;
crashed)
    # The power fails again and again, a little later each time, until all are converted.
    for ((ms = 100; ; ms += 40)); do
        daemons=()
        daemon monitor-{0,1,2} node-{0,1,2,3} gateway-0
        sleep ${ms}e-3
        kill -KILL "${daemons[@]}"
        wait "${daemons[@]}" || true
        rm -rf $markers
        [ "$(for node in node-{0,1,2,3}; do format_of $node; done | sort -u)" != 9 ] || break
        ((ms < 4000))
    done
    start
    check
    ;;
unfinished)
    start
    check
    stop
    inventories inventory
    restore backup inventory
    start
    check
    ;;
moving)
    start
    check
    eventually holds 'it["nodes"][0]["is_empty"]'
    eventually eval '[ $(ballast volume usage merged --json | json "it[\"total\"]") = $((8 << 20)) ]'
    ballast node undrain node-0
    ;;
restored)
    # The old backup with the old inventories, on disks that the new program has never opened.
    cp -a cluster as-recorded
    restore backup inventory
    start
    check
    stop
    rm -r cluster $markers
    mv as-recorded cluster

    start
    check
    stop
    inventories inventory
    restore backup inventory
    start
    check
    # A nightly backup goes on replacing its file.
    ballast monitor backup backup
    ;;
esac
use
eventually ballast upgrade finish --yes
check_contents
stop
