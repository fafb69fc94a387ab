# twins-3: stalls still slow some rebuilds by more than half

**This bug is open,** and no fix has been tried. It is what is left of [twins-2](twins-2-a-paused-source-slowed-its-askers.md), and was found by running that bug's case on other draws. The rebuild always ended, so P48 holds.

**How it shows.** In the simulator, some disk or process of nine nodes stands still for 10 to 300 ms in every second. `a_rebuild_takes_little_longer_among_stalls` allows 1.5 times the calm time, and passes.
But 2 other draws of 24 were over that, with 33 s against 19 s and 25 s against 16 s.

**Cause.** In the one draw that was traced, disks hung, and their nodes' brakes fell for late appends and late tenants. Repair may be what hangs a disk, and a node cannot tell. A brake that overlooked it would put tenants at risk to save seconds of a rebuild.

**Test.** `a_rebuild_does_so_on_every_draw` is expected to fail. It tries draws until one shows it. The eighteenth did, with 25 s against 15 s.
