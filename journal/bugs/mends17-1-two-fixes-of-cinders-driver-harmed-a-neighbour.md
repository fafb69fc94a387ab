# mends17-1, mends17-2: two fixes of Cinder's driver harmed a neighbour

**Found by** [an attempt to break them](../checks/mends17.md).

**mends17-1.** The fix of fronts3-5 made a migration's target wait. If a second instance then came to the source's host, that host never left, and the target waited for ever.
A second instance now shares the volume wherever it is, which frees the target. The test is `field/a-neighbour-strands-a-migrations-target.py`.

**mends17-2.** The fix of mends15-2 counted an evacuation that had found no host, so the instance's next migration cut off its healthy neighbour.
One that has not succeeded now counts only while it is the instance's latest move. The test is `field/a-failed-evacuation-cuts-off-a-neighbour.py`, in which the stand-in now lists that migration, as Nova would.
