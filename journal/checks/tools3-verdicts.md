# Verdicts, at b527a7a2

Each rests on one run, unless it gives a count. "Held in part" names what was left out.

| row | verdict | evidence |
| --- | --- | --- |
| P78 | held | All three monitors were replaced under checked load. The longest wait was 0.04 s. |
| P81 | held in part | A repeated join said "had already joined". An ext4 file and a member's disk were refused, the latter with `--force` too. A removed node's link was refused. The report has a lead on data in a disk's middle. |
| P85 | held | 22 orders were each refused to a reader, a node and a gateway, and made no event. A stranger was refused. |
| P88 | held in part | An expired token was refused. The key was replaced with a longest wait of 0.04 s, and the old admin credential then failed. A token's role was tried only through `join`. |
| P89 | held | NBD, NVMe and the dashboard refused to start beyond loopback. Metrics asked for a credential. |
| P96 | held in part | After a disk's replacement five nodes had 153 or 154 groups each. The bytes moved were not counted. |
| P97 | held in part | Each refusal seen had a non-zero status, and each `--json` answer that was read parsed. Not every command was tried. |
| P98 | held in part | Writes worked once `cluster.json` was there. Signals to `up` were not tried. |
| P99 | held | The cluster came up from copies of its disks and state directories, without markers, and read right. |
| P100 | held in part | A disk in use, another node's disk and a bad configuration were refused with reasons. A port in use was not tried. |
| P101 | held | With a bad file it logged `not reloading`, and the writer went on. |
| P102 | held | `finish` was refused beside a node of 0.3. After `--without` that node said why, and its disk's first 128 MiB were unchanged. |
| P103 | held | A backup with one bit changed was refused, and so was an overtaken one. |
| P115 | held in part | A gateway that had lost a client stayed barred across a restart, until `forget-guests`. Only a write elsewhere was tried. |
| P119 | held | A qcow2 image, a gzip file and a tar archive were refused. |
| P126 | held in part | A random history from 0.2 read right after the step. No power was cut. |
| P129 | broken | See tools3-1. `health` did fail at the first ENOSPC. On tiny disks 232 of 256 "free" MiB could be written. |
| P130 | broken | In tools3-1 a degraded cluster is called failing. Otherwise `health` gave 0, 3 and 1 as it should. Alerts were not checked. |
| P131 | held | 912 orders had 912 events by `admin`, across 26 kills and pauses of the leader. |
| P133 | held | The gateway told its client that it was revoked. It served again after `reinstate` and `forget-guests`. |
| P134 | held in part | A monitor was moved. Long packets were not tried. |
| N39 | held | A backup, inventories, both kinds of stream, credentials, a token and configurations from 0.2 all worked. |
| N42 | held in part | A bystander waited at most 0.05 s beside a client that left 8 MiB of replies unread. The first attempt succeeded, so later ones were not seen. |
| N43 | held | `monitor list` showed the new address. Commands and a failover worked with another monitor dead. |
| N44 | held | All three were refused with their reasons. |
| N49 | held in part | On five nodes the first ENOSPC came with the fullest disk at 83%. After two deaths every chunk took an overwrite, in 0.6 s in all. Only one pair was tried. |
| N51 | held in part | With 246 ms of waiting for its limit, a volume's p99 in `volume info` was 7 ms. The metrics had the wait in series of its own. The dashboard and the histograms were not checked. |
| N56 | held | All three procedures worked. Steps of `replace-authority` were killed after 10 to 50 ms, and given again. |
| N58 | held | Of two suspended attachments, only the named one was confirmed. |
| N62 | held in part | A change from host to rack kept the load right, and 32 of 32 chunks ended in three racks. Labels were not changed, and the acting sets were not watched meanwhile. |
| N63 | held | No file changed, and other volumes read as before. See tools3-2 for the dry run's answer. |
| N70, N71, N73 | held in part | `declare-lost` refused a live node, `remove` a last copy, and `accept-old` a block with three damaged copies. Their other clauses were not tried. |
| N75 | held in part | In over 80 restores nothing deleted returned, and sizes and bytes were right. The limit of 4,096 was not reached. |
| N76 | held in part | An overtaken backup was refused. The other refusals were not tried. |
| N77 | held in part | After a killed import a resize, a snapshot and the base's deletion were refused. The command from `volume info` freed the volume after a restore. A second import was not tried. |
| N90 | held | Three hosts in turn were frozen straight after `begin`. The longest wait was 0.08 s, and all groups were clean after each `end --wait`. |
| N92 | held in part | Two live monitors were killed straight after their removal, and orders went on. A slow catch-up was not tried. |
| P95, P104 to P114, P116 to P118, P120 to P125, P127, P128, P132 | not checked | Of these, P111, P117, P118, P120, P122, P124, P125 and P132 concern the operator's tools. |
| N67 to N69, N72, N74, N78 to N89, N91, N93, N94 | not checked | Of these, N67, N72, N74, N78, N86, N89, N91, N93 and N94 concern the operator's tools. |
