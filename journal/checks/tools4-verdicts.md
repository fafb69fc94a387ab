# Verdicts, at 37bc1576

Each rests on one run, unless it gives a count. The finds are in [the report](tools4.md).

| verdict | rows | evidence |
| --- | --- | --- |
| broken | N56 | tools4-1. With a quorum, `recover-admin` and a reinstalled machine's credentials worked. |
| broken | P102 | tools4-2. Release 0.3 refused format 9 in words. |
| broken | P81 | tools4-3. A repeated join, and the turning away of a removed node, held. |
| broken | P133, N60 | tools4-4. Both held without a restore. |
| held | P77 | 97 changes of release under a checking client, and 381 checks by guests in mixed clusters. |
| held | P79, N75 | 283 restores, against models. The limit of 4,096 was not reached. |
| held | P70, P71 | 294 diffs, over 140 streams, and 30 that were cut short. An export of lost blocks failed. Ceph's were not tried. |
| held | P112, N17 | 883 refusals of ended exports, across restores. Standing ones went on, but for one of a volume that the restore had set aside. |
| held | P126, N2, N38 | Three steps from 0.2 with checked data, one with a monitor away and one killed four times as it began. Another ran under the package. |
| held | N40 | A guest on vhost and NBD went through the step from 0.2, and then migrated. The NBD disk needed `virsh resume`, as documented. No replaced VM was tried. |
| held | N41 | The disks' digests were unchanged by a purge and an installation. |
| held | P75 | Of five `maintenance begin` at once, exactly one agreed, 12 times. `monitor ok-to-stop` said no straight after 6 stops. `node ok-to-stop` said yes for 0.25 s after a kill. |
| held | P78, P134, N43 | A monitor was replaced under its old name. All addresses were changed, and two were swapped. Long packets were not tried. |
| held | P84 | A rollback and a deletion were each sent again after three restarts of the monitors, and took effect once. After a restore the key was refused. |
| held | P88, N54, N55 | Keys were replaced under systemd and across restores. Daemons renewed by themselves in their last year. A name's revocation covered renewals and tokens, across two restores. |
| held | P111 | 29 changes were refused on the dashboard's port, and made no event. All ten panels' queries had answers. |
| held | P130, N47 | Real Prometheus raised the alerts for a node, a rack, a monitor, a gateway, a quorum, stalls and a full cluster, with shorter thresholds and pending alerts counted. Maintenance raised none, though that for late tenants was pending throughout. `status` kept its verdict across nine changes of leader. |
| held | P118 | A twin was refused with its disk unchanged, and `status` named it. A node was reached at a new address. |
| held | P122 | One old copy was accepted and read right. Blocks with only copies known to be old were refused. |
| held | P132, N50 | A limit and a stall were named. The history outlived a reload, a restart, a move and a rename. A day was not waited for. |
| held | P58 | `scrub --wait` left nothing for a second scrub, though the leader, a node or all monitors were restarted during it. |
| held | N18 | A bar outlived its volume and a restore, and did not stop an attachment. `unshare` was not tried. |
| held | N48 | At the fullest state that `df` said would fit, a dead host was rebuilt. The metrics agreed with `df`. Cinder was not tried. |
| held | N52 | The filters were right, and verdicts outlived 70,400 orders. The number of orders kept was not counted. |
| held | N78 | A shrinking and a larger base were refused. A volume that grew again after a rollback read zeroes. |
| held | P74 | `up` came back 14 times, across releases, keys, a moved directory and changes of members. |
| not checked | P8, P64, P95, P110 | They need a quiet machine or a large fleet. |
| not checked | N3, P87, P90, P108, N66, N69, N81 | No run was aimed at these. All but the first lie outside the operator's tools. |
