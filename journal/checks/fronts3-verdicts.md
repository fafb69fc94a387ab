# Verdicts at b527a7a2

"Held" covers only what the evidence says, usually in one run. The finds are in REPORT.md.

| rows | verdict | evidence |
| --- | --- | --- |
| P83, P114 | broken | fronts3-3, 4, 5 and 10. Ten plain libvirt migrations of a checking guest were right, and left the volume private. |
| P101 | held | A bad file gave "not reloading", and the client wrote on. |
| P104 | held | A new controller ended the old one. Linux went on after outages. Bad digests were not tried. |
| P112, P113 | held | An ended export stayed refused after a restart and a restore. The same holder got the same export, and another was refused. |
| P115, P116, P117 | held | Lost NVMe and vhost clients were refused after a change, and served without one. Status and events named the volume. See fronts3-9 for sharers. |
| P123 | held | Two long names gave a guest different numbers. One from 0.2 kept its number through the upgrade and a revert. |
| P127 | held | A newer reader closed nothing, and a newer writer closed the older connection. No tunnel was tried. |
| P128 | broken | fronts3-1, 2 and 5. |
| P135, N23 | broken | fronts3-7. With bare names, old images, writes, rollbacks and other domains' use all led to refusals. |
| N16 | held | Nine states of the source matched the present table in attachments.md. An idle source now makes the write wait, so this row's text is out of date. |
| N17 | held | An ended name was refused, newer ones wrote, and a target was suspended. The bound of 2,048 was not tried. |
| N19 | held | On NVMe, no bar followed a disconnection or a reload, and one followed a dropped link. The other rows and reboots were not tried. |
| N20 | broken | Only with a token (fronts3-7). With bare names a second domain was refused on both hosts. |
| N21 | held | A domain waited 25 s for the monitors, and started. |
| N22 | held | The holder went once the gateway, or the monitors, were back. |
| N24 | held | The source wrote on after cancellations and a refused copy, on private volumes. |
| N25 | broken | fronts3-1. Private volumes held, on both transports. |
| N26 | held | Links and loopback got attachments, and the command line was refused. An outside address was not tried. |
| N27 | held | A guest was paused, migrated and reset while its gateway was down. |
| N28 | held | Other hosts were refused. A disallowed host was cut off, and its name stayed refused after a restart. |
| N29 | held | Real Linux hosts had no error in 249 faults and orders. |
| N30 | held | Discovery and connect-all gave just the host's two names. A replaced secret applied at once. |
| N31 | broken | fronts3-2, 3 and 6. |
| N32 | held | The last block was written straight after the call. With the gateway paused it failed, after 18 s. |
| N33 | held in part | Four clones of a source 16 deep were made at once, a fifth read right, and capacity matched df. QoS was not checked. |
| N34 | held | Volumes of a real 0.2 cluster, set up as its driver would, wrote on and got holders after migrations and an evacuation. |
| N37 | held | A node and a monitor ran the new program, went back to 0.2 and served. |
| N80 | held | A guest did not write a new volume of the same name. |
| N82 | held as worded | The gateway waited for the migration and ended. But see fronts3-10. |
| N83 | held | An older connection was closed at its next write. |
| N84 | held | A newcomer opened in 4.5 s beside a paused holder, whose write did not land. |
| N85 | held | A client read and wrote with every monitor paused. |
| N93 | held | A reload that asked for secrets disconnected a host without one. |
| P95, P105, P106, P133, N77, N79, N81, N86, post-copy | not checked | Post-copy was refused by the machine. There was no time for the rest. |
