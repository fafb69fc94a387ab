# Verdicts at d91fd54d

"Held" covers only what the evidence says. The finds and the counts are in [the report](fronts5.md).

| verdict | rows | evidence |
| --- | --- | --- |
| broken | N20, P128 | fronts5-1 and fronts5-5, in which a second domain writes a private volume. |
| broken | N23 | fronts5-2 and fronts5-4, in which the latest image is refused. Old images were not tried. |
| broken | P20, P34 | fronts5-3 and fronts5-6. Guests on vhost-user-blk saw no error. |
| broken | N29 | fronts5-6. A host that was too slow for timeouts of 3 s also failed behind a limit. In the walks, Linux had no error. |
| held | P76, P82 | NVMe hosts went on through reloads, and saw each resize. |
| held | P83 | Eighteen migrations under libvirt left the guest writing, and the volume with one attachment. |
| held | N27 | Guests were paused and reset while their gateway was down. None was migrated then. |
| not checked | P29, P104 to P106, P112 to P117, P127, P135, N21, N22, N24 to N26, N28, N30 to N34, N80 to N85 | No run was aimed at these. |
