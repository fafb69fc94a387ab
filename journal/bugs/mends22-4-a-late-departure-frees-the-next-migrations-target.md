# mends22-4: a late departure frees the next migration's target

**Found by** [an attempt to break](../checks/mends22.md) the fix of mends22-1, under real libvirt. It broke N24.

**How it showed.** A domain with a shared volume migrated, and its source's gateway was killed before it had reported the departure. The domain's next migration failed with both sides running.
When the gateway returned, the failed migration's target wrote, and its source's write waited. That showed in 2 of 2 runs with the fix of mends22-1, and in one without. With the gateway back before the second migration, the one run passed.

**Cause.** A departure names no target, and frees the latest. The monitors see the same steps as when a first target is stranded and its source migrates again, and that needs no command.

**Fix.** In format 10 a target awaits a confirmation beside any held instance that may still run.
To doubt only the departures of a gateway that has restarted would miss those that are merely slow. To need no command, a departure would have to name its target, which no hook is told.

**Cost.** The first migration beside a stranded target now needs `volume confirm`. `a_departure_frees_no_target_that_may_have_come_from_a_stranded_one`, `stranded_targets_hinder_a_migration…` and the script of mends15-5 had required it to end unaided. They now check that it waits, and then confirm it.

**Tests.** `a_late_departure_frees_no_target_of_the_next_migration`. `leads/a-late-departure-frees-the-next-migrations-target.py` is run by hand.
