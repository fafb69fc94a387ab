#!/bin/bash
# Has a one-disk Ceph export an image in each of its formats, into the current folder.
# Run it in a network namespace of its own. rbd-N.raw is the image at snapshot N, and rbd.raw at the end.
set -euo pipefail
ip link set lo up
trap 'kill $(jobs -p)' EXIT
export CEPH_CONF=$PWD/ceph.conf
cluster=$(cat /proc/sys/kernel/random/uuid) disk=$(cat /proc/sys/kernel/random/uuid)
cat >ceph.conf <<END
[global]
fsid = $cluster
mon_host = [v2:127.0.0.1:3300]
public_addr = 127.0.0.1
ms_bind_msgr1 = false
run_dir = $PWD
log_file = $PWD/\$name.log
mon_cluster_log_file = $PWD/cluster.log
mon_data = $PWD/\$name
osd_data = $PWD/\$name
mon_data_avail_crit = 0
auth_cluster_required = none
auth_service_required = none
auth_client_required = none
osd_objectstore = memstore
osd_pool_default_size = 1
osd_crush_chooseleaf_type = 0
END
monmaptool --create --fsid "$cluster" --addv a '[v2:127.0.0.1:3300]' members
ceph-mon --mkfs -i a --monmap members
ceph-mon -f -i a &
mkdir osd.0
ceph osd new "$disk" 0
ceph-osd --mkfs -i 0 --osd-uuid "$disk"
ceph-osd -f -i 0 &
ceph osd pool create rbd 1

number() { for ((byte = 0; byte < 8; byte++)); do printf "\\x$(printf %02x $(($1 >> 8 * byte & 255)))"; done; }
# Writes noise at $1 for $2 bytes, and zeroes at $3 for $4, in an image of $5 bytes.
change() {
    {
        printf 'rbd diff v1\ns'; number "$5"
        printf w; number "$1"; number "$2"; head -c "$2" /dev/urandom
        printf z; number "$3"; number "$4"
        printf e
    } | rbd import-diff --no-progress - disk
}
rbd create --size 24M disk
rbd image-meta set disk colour blue
change 1000 $((9 << 20)) $((20 << 20)) 4096 $((24 << 20))
rbd snap create disk@1
rbd snap protect disk@1
change $((30 << 20)) 70001 $((4 << 20)) $((4 << 20)) $((32 << 20))
rbd snap create disk@2
change 511 3000 $((8 << 20)) 65536 $((32 << 20))

save() { rbd "$1" --no-progress "${@:2}"; }
save export disk@1 rbd-1.raw
save export disk@2 rbd-2.raw
save export disk rbd.raw
save export --export-format 2 disk rbd.image
save export-diff disk@1 rbd-0-1.diff
save export-diff --from-snap 1 disk@2 rbd-1-2.diff
save export-diff --from-snap 2 disk rbd-2.diff
