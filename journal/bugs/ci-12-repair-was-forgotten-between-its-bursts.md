# ci-12: `volume explain` forgot repair between its bursts

**Found by** a run of the operators' tests on twelve crowded cores, in which `explain::repair_that_keeps_weak_disks_busy_is_named` failed.

**How it showed.** The test wants six of eight seconds put down to repair, and got five. That was no accident of the load: in 30 more runs it got six three times, seven 13 times and eight 14 times.
So about one second in twelve blamed "the disks in general" or a healthy node, and the test must have failed in about one run of forty.

**Cause.** A node named repair only within 250 ms of a piece's start. But repair reaches a node in bursts, and a weak disk is still writing one long after that.
We logged each time that a node did not name repair while that had most of its disk. In 2,926 of 3,072, repair still led the vote, and its last piece was between 250 ms and 2.1 s old. The others had too small a lead.

**A wrong guess.** We suspected the rule of [k-82](k-82-a-flood-was-blamed-for-a-sick-disk.md), by which a disk that has turned slow names no crowd. It never applied.

**Fix.** Repair is named for 2 s after its last piece, as long as it still has two thirds of the latest work. The test is unchanged, and then got eight of eight in 24 runs of 24.

**Cost.** For 2 s after a repair has ended, an almost idle disk's delays can still be put down to it. No decision depends on this.
An independent check then found a larger cost: a disk that turns slow during a rebuild, which used to be named in half of the seconds, [is now named in none](mends24-3-repair-is-blamed-for-a-slow-disk.md).
The fix stays, since the old bug named healthy nodes in any rebuild on weak disks, and failed CI.

**Test.** `repair_is_named_between_its_bursts_but_not_once_it_is_over_or_outweighed`.
