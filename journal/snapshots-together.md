# Snapshots of several volumes at one moment

## The problem

A trial took snapshots of a database's two disks, one after the other. The writer always wrote its log before its table, and ten pairs of ten had the
table ahead, by 6 to 20 writes. No power cut leaves disks like that, so no database is built to recover from it.

Shared volumes already had the cure: every holder pauses, and none writes the new layer until all know of it. But only the monitors could end that pause.
If they lost their quorum in the middle, the writes waited until it was back. That is not bearable once every VM with two disks pauses every night.

## The options

So a gateway must resume by itself. Then it may write the new layer while another has yet to pause, and the monitors must find that out before they publish.

| option | verdict |
| --- | --- |
| Raise all the layers in one entry, and do not pause. | Run on the draft, as `companions-pause.patch`. One seed gave three disks as of writes 9, 289 and 8. |
| Pause, and publish once each holder has heeded. | Run on the draft, as `pause-is-confirmed.patch`. A holder heeds, resumes later, and its word is still counted: writes 6, 10 and 8. |
| Treat the pause as a lease, which the leader counts from before it proposes. | Not built. It saves a round, but a monitor whose clock stands still would publish wrong snapshots. For the leases that we have, that is the safe direction. Every election would also fail the snapshots. |
| Ask every holder a second time. One that has resumed does not answer. | Chosen. It needs no clock and no new message. |
| Lift the pause with the second question. | Not built. It would shorten the pause by one entry in the monitors' log, and needs a third state in the view. It is the next step if their disks are slow. |

A holder can also escape the second question by leaving. One that has resumed therefore keeps the volume attached until the snapshot is given up, and one
that ends fails the snapshot. Without either rule, one story gives snapshots of different moments (`resumed-stays-attached.patch` and `end-fails-pause.patch`).
The second rule alone would fail the first snapshot after any gateway's death. So the leader ends a holder that is already silent before anybody pauses.

## What it costs

The least pause is the writes under way, two entries in the monitors' log, and two round trips. The entry that records the last answer also takes the next step,
so the second round adds no entry: there used to be one for the answers and one to publish.

This is the slowest write of a guest that has one under way at a time, on two gateways.

| volumes | simulator, worst of 5 snapshots | real processes, median and worst of 15 |
| --- | --- | --- |
| no snapshot | | 6.6 and 9.8 ms |
| 1, which does not pause | | 6.5 and 9.9 ms |
| 2 | 3.4 ms | 7.9 and 13.7 ms |
| 8 | 3.4 ms | 11.5 and 23.3 ms |
| 64 | 3.6 ms | 15.2 and 48.1 ms |

The real figures are of a development build, with the whole cluster on two cores of a machine whose load was over 100. Five of those 45 snapshots missed the target of 20 ms.
A second run, later and with less else running, had medians of 5.9, 6.7 and 9.2 ms, against 3.3 ms with no snapshot. Its worst was 16.6 ms.
A test at low priority on that machine saw one write of 259 ms, whose cause was not traced.

On 32 quiet cores, `bench/backups` has each volume take 500 writes a second, on two gateways, during nine or ten snapshots. In three runs the slowest write took 5.9, 6.9 and 6.5 ms
with 2 volumes, and 13.3, 14.7 and 11.2 ms with 64. With 64 and no snapshot it took 9.2, 6.8 and 10.0 ms.

## Beside release 0.4

The trials above were made on a draft, in format 8. The port keeps its rules, and leaves out its schedules and its snapshots' identities, which [backups](backups.md) do not need.

Snapshots of several volumes need format 10, and no others are resumed. The draft failed a snapshot whenever a holder was fenced, and the port does so only for one that was still current.

A diff from nothing now asks about a clone's ancestors too, and asks all again if a flattening ends meanwhile. An export relies on that only in format 10: a leader of 0.4 would answer
with the clone's own layers, and the stream would silently lack the image.

## A wrong guess that lost a write

At first every holder resumed by itself, a sharer too, and we counted that as a gain over 0.4. The argument above covers only the snapshot, which is never published. It forgot the volume.
A sharer that has not heard of the snapshot still writes the old layer. Once another has resumed and written the same block in the new one, the later write is acknowledged and hidden.

Seed 500000000149 showed it within an hour, on a build whose draws had moved. None of the stories had a shared volume. The first mend let a lane resume only if its grant was exclusive.
A reader found that too little: a migration's source has such a grant, and its target could then read beneath the resumed writes. The lane was guessing a fact that the leader knows.
So the leader now tells a sole holder that it may resume, and only for snapshots of several volumes. A snapshot of one volume is again as in 0.4. That also mended `signal_storm`, in which a reload had failed a migrating volume's snapshot.
`a_sharer_does_not_resume_above_one_that_has_not_heard_of_the_snapshot` reads the older write without that rule. No release had the fault.
