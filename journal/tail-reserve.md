# A group's reserve of the tail

The `reconnect` scenario, in which every disk is slow for 30% of its writes, failed once on a loaded machine. Its history showed
that reconnecting had nothing to do with it: writes to two busy chunks had waited 30 s, and others 2 to 5 s.

We blamed the rule that lets a group have *one* entry in flight once the disk's tails are over budget, which holds a busy group
to about 20 small writes a second on such a disk. That was at most part of it. Stalling every disk for 3 s early in the scenario
made the failure repeatable, five times of five at `3d83df8`. But it was already gone, five times of five, at `1c373d4`, with the
rule unchanged. The likely cure between the two is `fdf976e`, which lets checkpoints catch up on slow disks.

The rule was worth changing all the same. The store already makes room for one of the largest entries for each group, so a group
may now fill that room with small ones. Six 1 GiB disks as slow as above, 800 requests a second offered, 8% of them large, on a
busy machine, three runs side by side:

| the reserve | achieved | p99 of writes |
| --- | --- | --- |
| one entry | 536 to 564 | 10.1 to 10.5 s |
| one large entry's worth | 577 to 713 | 5.6 to 8.0 s |

Either way such a cluster is overloaded. What limits it after this change was not found.
