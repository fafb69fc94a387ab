#!/bin/bash
# Made the records in ../format-7 and ../format-8, once: `record.sh PROGRAM NAME`, as root, with a build of
# release 0.2.0 or 0.3.0. For `unfinished`, $NEXT is the full path of a build of 0.4.0.
# It is kept to show what they hold. It never replaces one.
if [ $$ != 1 ]; then
    PROGRAM=$(realpath "$1") exec unshare --net --mount --pid --fork --kill-child --mount-proc bash "$(realpath "$0")" "$2"
fi
. "$(dirname "$0")/common.sh"
name=$1
declare -A formats=([0.2.0]=7 [0.3.0]=8)
record=$here/../format-${formats[$(ballast version --json | json 'it["release"]')]}/$name.tar.xz
[ ! -e "$record" ]

pids() { json "*[p['pid'] for p in it['processes'] if p['name'].startswith('$1')]" <cluster/cluster.json; }
crash() {
    kill -KILL $up $(pids '') 2>/dev/null || true
    sleep 1
}
fault() {
    /usr/bin/python3 -c "import socket; s = socket.socket(socket.AF_UNIX); s.connect('cluster/$1.faults')
s.send(b'$2\n'); assert s.recv(99) == b'ok\n'"
}
sparse_image() { for _ in $(seq 20); do echo data && head -c $((1048576 - 5)) /dev/zero; done; }
small_writes() { for n in $(seq "$2"); do echo "write -P $((n % 200)) $((n * 7 % 2048 * 4))K 4K"; done | io "$1"; }
# Writes its number into each block of `busy` in turn. The file `acknowledged` has a line for each.
load() {
    /usr/bin/python3 -um nbd -u $nbd/busy -c 'for n in range(2048):
    h.pwrite(n.to_bytes(2, "big") * 2048, n * 4096); print(n); import time; time.sleep(0.01)' >acknowledged &
    eventually eval '[ $(wc -l <acknowledged) -gt 50 ]'
}
exports=(plain plain@first plain@second clone flat shared)
note() {
    contents "${exports[@]}" >contents
    facts >facts
}

start --nodes 4 --disk-size 96M --sparse --faults
date +%s >date
ballast volume create plain gone busy --size 16M
ballast volume create shared --size 1M --shared
io plain -c 'write -P 1 0 6M' -c 'write -P 2 512 1536' -c 'write -P 3 15M 4K'
ballast snapshot create plain@first
io plain -c 'write -P 4 4K 8K' -c 'discard 1M 1M' -c 'write -z 3M 64K'
ballast snapshot create plain@second
io plain -c 'write -P 5 0 64K'
ballast snapshot rollback plain@second --yes
io plain -c 'write -P 6 8K 4K'
ballast volume clone plain@first clone flat
ballast volume flatten flat
io gone -c 'write -P 7 0 1M'
ballast volume delete gone --yes
ballast volume limit shared --iops 5000
ballast volume grant shared gateway-0
ballast config set rebuild-after 7min
ballast credential issue read-only reader --output reader.pem
ballast credential issue admin dismissed --output dismissed.pem
ballast credential revoke dismissed
ballast token node --expires 30d >token
ballast vhost add shared
# Enough for checkpoints, so that each disk has an image as well as a journal.
small_writes clone 1500
io shared -c 'write -P 8 0 4K'
ballast snapshot export plain@first whole.stream
ballast snapshot export plain@second increment.stream --from plain@first
"$PROGRAM" volume import <(sparse_image && sleep 600) partial --raw --size 64M &
importer=$!
eventually eval '[ "$(ballast volume usage partial --json | json "it[\"total\"] > 0")" = True ]'
kill -KILL $importer

case $name in
stopped)
    # In good order, with a volume open. The host has not restarted, so it has its markers and proofs.
    ballast credential renew-daemons
    note
    ballast monitor backup backup
    load
    stop
    cp -a $markers markers
    cp /proc/sys/kernel/random/boot_id .
    ;;
crashed)
    # The power fails under load. One node and one monitor went down earlier, so groups are degraded.
    # The leader has an entry that the last monitor lacks.
    leader=$(ballast status --json | json '[m["name"] for m in it["monitors"] if m["state"] == "leader"][0]')
    others=($(echo monitor-{0,1,2} | sed "s/$leader//"))
    kill -KILL $(pids node-3) $(pids ${others[0]})
    eventually holds 'it["groups"]["degraded"] > 0'
    io plain -c 'write -P 9 2M 2M'
    ballast snapshot create plain@degraded
    exports+=(plain@degraded)
    note
    load
    # That monitor's disk hangs: its thread for saving is seized and interrupted. It still confirms the leader.
    thread=$(grep -lx state /proc/$(pids ${others[1]})/task/*/comm | cut -d/ -f5)
    /usr/bin/python3 -c "import ctypes, subprocess
assert all(ctypes.CDLL(None).ptrace(request, $thread, 0, 0) == 0 for request in (0x4206, 0x4207))
subprocess.run('timeout 0.3 $PROGRAM volume create uncommitted --size 1M; kill -KILL $(pids monitor)', shell=True)"
    crash
    [ "$(grep -l uncommitted cluster/monitor-?/*)" = cluster/$leader/monitor.redb ]
    ;;
unfinished)
    # Release 0.4 runs it, and nobody has run `upgrade finish`. The power fails under load.
    stop
    PROGRAM=$NEXT
    start
    ballast status --wait
    holds 'it["format"] == 8 and it["nodes"][0]["version"]["release"] == "0.4.0"'
    io plain -c 'write -P 9 2M 2M'
    ballast snapshot create plain@unfinished
    exports+=(plain@unfinished)
    note
    ballast monitor backup backup
    load
    crash
    ;;
moving)
    # The power fails while slow disks take a drained node's copies, and merge a deleted snapshot.
    ballast volume create merged --size 8M
    io merged -c 'write -P 10 0 8M'
    ballast snapshot create merged@gone
    io merged -c 'write -P 11 64K 8000K'
    exports+=(merged)
    note
    ballast config set isolation off
    facts >facts
    for node in node-{0,1,2,3}; do fault $node 'limit 200 3000'; done
    usage() { ballast volume usage merged --json | json 'it["total"]'; }
    before=$(usage)
    ballast snapshot delete merged@gone --yes
    eventually eval '[ $(usage) -lt $before ]'
    ballast node drain node-0
    eventually holds 'it["repair"]["bytes_done"] > 0 < it["repair"]["bytes_left"]'
    [ $(usage) -gt $((9 << 20)) ]
    holds 'it["repair"]["bytes_left"] > 0'
    crash
    ;;
restored)
    # Twice restored. Its disks know of a deletion that its last backup does not.
    for round in 1 2; do
        ballast snapshot create plain@lost-$round
        ballast monitor backup backup
        ballast snapshot delete plain@lost-$round --yes
        io plain -c "write -P 1$round 1M 4K"
        note
        ballast status --wait
        stop
        inventories inventory
        restore backup inventory
        start
    done
    ballast snapshot create plain@lost-3
    ballast monitor backup backup
    ballast snapshot delete plain@lost-3 --yes
    io plain -c 'write -P 13 0 16M' -c 'discard 4M 12M'
    note
    stop
    inventories inventory
    ;;
*) false ;;
esac
tar --create --sparse --xz --owner=0 --group=0 --numeric-owner --exclude=cluster/logs --exclude=up.log \
    --warning=no-file-ignored -f "$record" .
