# The journal

One page for each decision: the problem, what was tried, the numbers, and the guesses that were wrong. A page tells what was true when it
was written. Its commands and names may since have gone, and [docs/](../docs/README.md) says what is true now.
[housekeeping.md](housekeeping.md) gives the present word or command for each old one.

| on | page | about | superseded by |
| --- | --- | --- | --- |
| **figures** | [where the time goes](where-the-time-goes.md) | the main job at full size, beside its limit | |
| **bugs** | [their table](bugs/README.md) | one page for each bug, with its state and its test | |
| | [checks](checks/README.md) | independent checks, with what held and the leads that they left | |
| **replication** | [peering](peering.md) | where it left the starting design | |
| | [catch-up](catch-up.md) | copying a chunk that will not hold still | |
| | [return](return.md) | a return that costs only what was missed | in part, [leaves](leaves.md) |
| | [missed-blocks](missed-blocks.md) | a return after minutes, and the quickest way to a second copy | |
| | [leaves](leaves.md) | a lag as one fact about a node | |
| | [absence](absence.md) | a death and a restart as one leave: the rules and their model | |
| | [resting](resting.md) | an idle group peers when it is next used | |
| | [stops](stops.md) | leaves by the reports of those who wait, held hosts, and a large fleet's leader | |
| | [budgets](budgets.md) | what lateness may cause | |
| | [tail-reserve](tail-reserve.md) | a busy group that starved the others | |
| | [markers](markers.md) | proving that a disk has not gone back | |
| | [reaches](reaches.md) | what a stale disk can still say | |
| | [damage](damage.md) | what rot may cost | |
| | [cautions](cautions.md) | what the map has nodes refuse, and the wait for a silent gateway | |
| | [failed-reads](failed-reads.md) | when a read that has failed may be believed | |
| | [snapshots](snapshots.md) | snapshots as layers | |
| | [backups](backups.md) | pieces that backups share, and pruning without a lock | |
| | [snapshots-together](snapshots-together.md) | several volumes at one moment | |
| | [endless-waits](endless-waits.md) | waits that never ended | |
| | [long-stalls](long-stalls.md) | stalls of a minute | |
| **monitors** | [raft-library](raft-library.md) | Raft inside a state machine | |
| | [monitor-restart](monitor-restart.md) | a monitor that may have forgotten | |
| | [slow-monitor](slow-monitor.md) | a leader whose disk hangs | |
| | [monitor-threads](monitor-threads.md) | who has the links, and long entries | |
| | [changes-of-leader](changes-of-leader.md) | who stands first, and what a change costs the fleet | |
| | [restore](restore.md) | restoring them from a backup | |
| | [own-backups](own-backups.md) | the monitors back themselves up, as often as a restore needs | |
| | [encrypted-drives](encrypted-drives.md) | LUKS2 beneath the store, with a label that says whose drive it is | |
| | [restore-gaps](restore-gaps.md) | what a restore makes of the rights that it cannot know | |
| | [salvage-ranking](salvage-ranking.md) | choosing among old copies | |
| | [vouching](vouching.md) | giving nothing out until nodes have confirmed their history | |
| | [placement](placement.md) | quotas and tickets | |
| | [pools](pools.md) | several kinds of disk in one cluster | |
| | [machines](machines.md) | knowing a machine by more than its name | |
| | [liveness](liveness.md) | who is down | |
| | [twins](twins.md) | telling a twin from a move | |
| | [overload](overload.md) | busy is not dead | |
| | [collapse](collapse.md) | why they collapsed, and what bounds them | in part, [cold-start](cold-start.md) |
| | [cold-start](cold-start.md) | how 2,500 processes get the map | in part, [narrow-link](narrow-link.md) |
| | [narrow-link](narrow-link.md) | a fleet that starts over a narrow link | |
| | [waiting-for-a-start](waiting-for-a-start.md) | what waiting daemons cost a start | |
| | [separate-machines](separate-machines.md) | the redesigned fleet on 128 machines | |
| | [news](news.md) | peers pass signed steps of the map on | |
| | [fleet-costs](fleet-costs.md) | what a request costs more in a large fleet | |
| **gray failure** | [reflex](reflex.md) | a reflex and a judgement | |
| | [starved-host](starved-host.md) | one starved host | in part, [reflex](reflex.md) and [transport](transport.md) |
| | [gray-detector](gray-detector.md) | the first detector | [reflex](reflex.md) |
| | [hiccups](hiccups.md) | its false verdicts | [reflex](reflex.md) |
| | [rare-stalls](rare-stalls.md) | rare stalls among noisy peers | [reflex](reflex.md) |
| | [lossy-links](lossy-links.md) | lossy links and slow paths | [reflex](reflex.md) |
| **sharing a disk** | [scheduler](scheduler.md) | one scheduler | |
| | [windows](windows.md) | overload waits at its source | |
| | [repair-brake](repair-brake.md) | a brake that measures what repair costs | [own-harm](own-harm.md) |
| | [least-share](least-share.md) | repair's least share of the disk | in part, [own-harm](own-harm.md) |
| | [own-harm](own-harm.md) | a brake that answers only to its own harm | in part, [late-requests](late-requests.md) |
| | [late-requests](late-requests.md) | why that brake broke promise 5: small operations, and requests that are later than their disks | |
| | [floods-owed](floods-owed.md) | what floods are owed beside a busy quiet volume, and a hot chunk's charge | |
| | [even-checkpoints](even-checkpoints.md) | even checkpoints, and fewer appends | |
| | [paid-merges](paid-merges.md) | writes pay for the merges that they outrun | |
| | [one-queue](one-queue.md) | a first trial of one fair queue for all volumes | |
| | [repair](repair.md) | a repair that starts quickly, and a false verdict | [repair-brake](repair-brake.md) |
| | [pacing](pacing.md) | pacing repair | [scheduler](scheduler.md) |
| | [below-the-floor](below-the-floor.md) | repair's floor | [scheduler](scheduler.md) |
| | [last-copy](last-copy.md) | what may hold back a second copy, and who is blamed | |
| | [noisy-neighbours](noisy-neighbours.md) | floods beside a quiet tenant | [scheduler](scheduler.md) |
| **the store** | [store-write-path](store-write-path.md) | twice in place, or once elsewhere | |
| | [store-checkpoints](store-checkpoints.md) | checksums and checkpoints | in part, [store-segments](store-segments.md) |
| | [store-segments](store-segments.md) | segments, and an image that is never replaced | |
| | [old-copies](old-copies.md) | accepting an old copy of a lost block | |
| | [real-disk](real-disk.md) | small requests on a real disk | |
| **network and speed** | [transport](transport.md) | sealed datagrams | |
| | [paths](paths.md) | paths that fail by flow, by form or by order | |
| | [host](host.md) | logs, quotas, and a node that only the monitors hear | |
| | [io-runtime](io-runtime.md) | epoll and io_uring | |
| | [speed](speed.md) | what was tried after the baseline | in part, [speed-per-core](speed-per-core.md) |
| | [speed-per-core](speed-per-core.md) | more work from each core | |
| | [request-path](request-path.md) | a small request is held to a budget of instructions, allocations and wake-ups | |
| | [crews](crews.md) | several nodes on one thread until it is busy, and under systemd | |
| | [profile-guided](profile-guided.md) | a build that has seen the daemons work, and two ciphers | |
| | [scale](scale.md) | what broke at 1,500 nodes | |
| | [relay](relay.md) | a relay on each host | [transport](transport.md) |
| | [tls-records](tls-records.md) | making TLS records ourselves | [transport](transport.md) |
| **guests** | [lanes](lanes.md) | how many lanes, and past their peak | |
| | [drafts](drafts.md) | changes that are in the history, and not yet in the program | |
| | [lane-threads](lane-threads.md) | more threads for a full lane, and fewer for calm ones | |
| | [filling-lanes](filling-lanes.md) | one lane until it is busy, and how a volume moves to another | in part, [lanes](lanes.md) |
| | [flat-profile](flat-profile.md) | what the profile of a request shows, and what following it gave | |
| | [vhost](vhost.md) | vhost-user-blk | |
| | [guest-memory](guest-memory.md) | one tenant, and everybody's memory | |
| | [late-writes](late-writes.md) | a dead client's late write | |
| | [repeated-writes](repeated-writes.md) | an owed vhost write that takes effect once, across a crash | |
| | [reload-in-phases](reload-in-phases.md) | the order of a reload's steps | |
| | [bare-names](bare-names.md) | a gateway that has lost a client is barred from its name | |
| | [register](register.md) | a gateway remembers its clients for restored monitors | |
| | [commands](commands.md) | what each command says of its outcome, and what it may replace | |
| | [own-doors](own-doors.md) | each client of a shared volume has a door of its own | |
| | [refusals](refusals.md) | refuse what cannot be told apart | in part, [replaced-clients](replaced-clients.md) |
| | [replaced-clients](replaced-clients.md) | single clients are refused where a bar will not do | |
| | [saved-images](saved-images.md) | a saved image is restored only on a record | |
| | [older-connections](older-connections.md) | an older NBD connection yields to a newer one | |
| | [nvme](nvme.md) | NVMe over TCP: one controller for each host, and its speed | |
| | [nvme-holder](nvme-holder.md) | a second process holds the NVMe sockets | |
| | [nvme-backlog](nvme-backlog.md) | an NVMe host waits while its limit saves up | |
| | [attachments](attachments.md) | telling a replaced VM from its successor | |
| | [stale-guests-in-seeds](stale-guests-in-seeds.md) | seeds in which replaced VMs keep coming back, and what they found | |
| | [one-review](one-review.md) | one place draws the conclusions from who holds a volume | |
| | [hand-over](hand-over.md) | telling a migration's hand-over from a copy of its disk | [source-lets-go](source-lets-go.md), in part |
| | [source-lets-go](source-lets-go.md) | a migration's target gets the volume only by an act of its source or an operator | |
| | [migration](migration.md) | who shares a volume while its VM moves | [attachments](attachments.md) |
| | [nvme-tokens](nvme-tokens.md) | tokens in NVMe's names, and Cinder's attachments | |
| | [migration](migration.md) | who shares a volume while its VM moves | |
| **operating** | [operating](operating.md) | the command line, credentials and metrics | |
| | [alarms](alarms.md) | one figure for space, three states of health, and who gave each order | |
| | [volume-explain](volume-explain.md) | recording where a slow request's time went | |
| | [data-centre-life](data-centre-life.md) | monitors that move, ports without jumbo frames, and the order of booting | |
| | [rolling-restart](rolling-restart.md) | a restart that nobody notices | its gateway now reloads: [upgrades](upgrades.md) |
| | [hosts](hosts.md) | whole hosts: joining, maintenance and renewal | |
| | [upgrades](upgrades.md) | one format, and a gateway that keeps its guests | in part, [format-8](format-8.md) |
| | [format-8](format-8.md) | opening all that release 0.2 stored | |
| | [kubernetes](kubernetes.md) | codes for errors, formatting all at once, and a node that was given up | |
| | [cinder-records](cinder-records.md) | which host Cinder means | |
| | [format-9](format-9.md) | freezing what release 0.3 does with a command | in part, [format-10](format-10.md) |
| | [format-10](format-10.md) | taking formats 7 and 8 out of the living code | |
| | [rolling](rolling.md) | pinned messages, encoders that are told the format, and two releases in one simulator | |
| **security** | [ways-in](ways-in.md) | what a stranger or one member can cost | |
| | [revocations](revocations.md) | what a revocation covers, and the guard of the quorum | |
| | [signing-keys](signing-keys.md) | which signing key counts, and one certificate for a request | |
| | [second-attack](second-attack.md) | the same surfaces, attacked again | |
| | [fuzzing](fuzzing.md) | getting past the front door | |
| **checking** | [simulator](simulator.md) | how it is aimed, and what it found | |
| | [seed-search](seed-search.md) | making long searches clean | |
| | [promise-check](promise-check.md) | the promises, checked from outside | |
| | [wrong-answers](wrong-answers.md) | the 418 wrong answers | |
| | [measuring-stick](measuring-stick.md) | the load generator | |
| | [fleet-benchmarks](fleet-benchmarks.md) | how the benchmarks of a fleet misled | |
| | [scoreboard](scoreboard.md) | one table of incidents and targets | |
| | [loaded-scoreboard](loaded-scoreboard.md) | a busy cluster with big groups as its ordinary setting | |
| | [baseline](baseline.md) | the first commit that served | |
| | [last-figures](last-figures.md) | rerunning the first benchmarks | [scoreboard](scoreboard.md) |
| **the code** | [housekeeping](housekeeping.md) | words, casts, one harness, and a model of old disks | |
| | [ci](ci.md) | what each test costs, the schedule, and one rig for the scripts | |
