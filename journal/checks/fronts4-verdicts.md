# Verdicts at 37bc1576

"Held" covers only what the evidence says. The finds and the counts are in [the report](fronts4.md).

| verdict | rows | evidence |
| --- | --- | --- |
| broken | N23 | fronts4-1, 2 and 3. In 69 other aimed restores each answer was right. |
| broken | P135 | fronts4-1. Old images of private volumes were refused. Copies of a disk were not tried. |
| broken | P128 | fronts4-3, in which the hook damages a save. It made its attachments, and replaced domains never changed their successors' bytes. |
| broken | P83, P114 | One plain migration left its guest waiting to write, which looks like the known mends15-4. The other migrations under libvirt and Cinder were right. |
| held | P106 | Six disks that would not survive a restart were refused. Cinder made, attached, extended, cloned, reverted, retyped and deleted volumes under faults. |
| held | P105 | A front end changed its buffers under 70,062 requests and four kills of the gateway. There was no stray answer, and a scrub of 11,733 copies found nothing. It got 3,029 errors, presumably from the ranges that it had spoilt. |
| held | P133 | A revoked gateway's log and `status` said so. After `reinstate` its client went on within a second, and read as before. |
| held | N77 | During an import and after its death, opening, importing, resizing, a snapshot and deleting the base were refused. The base read, and the named command freed the volume. |
| held | N79 | Sixteen writes at a paused gateway changed neither the snapshot nor its clone, on a private and a shared volume. The gateway had not yet taken them. |
| held | N81 | vhost guests found no stale page and no wrong block, through migrations with either gateway killed, stopped or reloaded. Keepers were not killed. |
| held | N86 | A forced attach warned after all nodes had restarted, and did not without that. |
| held | P34, P76, P77, P82 | Guests on vhost-user-blk and NVMe saw no error through restarts, reloads and an upgrade from 0.3, and saw each resize. Going back was not tried. |
| held | P112, N31 | In Cinder's walks, a host whose last instance had left could neither write nor connect, and the others went on. Evacuations were not tried. |
| held | P116, N22, N24, N25 | Guests went on after their gateways returned, and after cancelled migrations and destroyed targets. Stopped domains started elsewhere. Replaced ones were resumed and changed nothing, but were not migrated. |
| held | N20 | A second instance of a running domain was refused each time. |
| held | N32 | The last block of an extended volume was written and read back, with faults during the call. Its failure was not tried. |
| held | N33 | A retyping set and cleared the volume's limits. Deep clones and the capacity were not checked. |
| held | N29 | Linux had no error through kills, pauses and a revocation of its gateway. Limits and stalled groups were not tried. |
| not checked | P95 | It needs a quiet machine, and three shared cores were not one. |
| not checked | P29, P101, P104, P113, P115, P117, P123, P127, N15 to N19, N21, N26 to N28, N30, N34, N37, N80, N82 to N85, N93 | No run was aimed at these. |
