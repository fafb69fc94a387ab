# An attempt to break 6c0cfb2f, a3496033, 107eae1e, 2f2cf70f, 36e4ff79 and 077f8b46

## mends14-1: a node that never started strands a current copy

This costs availability, and no data (P79 holds only after a salvage). a3496033 caused it, and release 0.3 served in its one run.

A node joins after the backup and never starts. One member is dropped, another loses its disk, and the monitors are restored.
All 128 groups wait for a salvage though the third member is current, in 2 runs of 2, and in 0 of 2 without the newcomer.
After a salvage of the node that `status` lists first, the volume reads right.

`Hindsight::of` counts any unknown node without copies as a lost disk. It could leave out one whose label shows that it has never started,
if that can be told from a disk that was blanked. The script is `guards/an-unstarted-node-strands-a-current-copy.py`.

## What held

The check of all promises, with seed 1061857159, found no problem in 28 runs and 1,360,045 answers. Each case below ran once.

- 6c0cfb2f: five salvages lost none of 80 writes, with writes in flight, restarts of the old disks, and a crash after the order.
- a3496033: four variants with blank nodes gave no stale read. Three restores while two newcomers were being filled answered 96 reads of 96 rightly. Two unstarted newcomers did no harm when no disk was lost.
- 077f8b46: a replaced sharer stayed out in four orders of two or three restores, and one that had not been replaced was let in.
- 36e4ff79: 121 uses of credentials were rightly allowed or refused, over repeated revocations, readmissions and three restores.
- 107eae1e: three flattenings under writes with a node away left no wrong block. After an unheard gateway's volume was deleted, a second power cut gave no stale read. Its own script passed, with 34 power cuts.

## Changed tests

2f2cf70f changes only a test, which was read and not run. It asserts the same, but four nodes vouch instead of two, and the loop in `volumes` has no bound of its own.
6c0cfb2f adds an assertion. The change of 107eae1e to `damage.rs` was not reviewed.

## Leads that were not tried

- `cut_empty_intervals` does not cut an unconfirmed write of a later interval on a stale disk, which might still outrank a confirmed one.
- None of this was tried on a cluster that release 0.3 had made.
