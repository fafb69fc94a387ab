# The record of promises, after the first redesigns of 0.5

The independent recorder and checker, unchanged, ran once on 1525296d, with seed 20270110. The program was the tests' own build, on eight cores that CI was also using. Release 0.4 was the old program of its upgrade.

**It found no problem in 28 runs with 1,432,148 answers,** and rejected its planted errors. Nine of the runs were storms of faults.

It does not know crews, snapshots of several volumes or backups, and does not force volumes between lanes. It judges no latency. The requests that are known to go wrong were left out.

## New seeds

On the same commit, 9,100 new seeds of the simulator passed and none failed. A first search of 2,500 with VMs was cut off after 200 s, before it had reported.

| kind | from | how many |
| --- | --- | --- |
| plain | 31000000 | 2,500 |
| snapshots | 500031000000 | 2,500 |
| the real transport | 1000031000000 | 2,500 |
| varied VMs | 63531000000 | 800 |
| restores | 72531000000 | 800 |

`scripts/sabotage` has not been run since the draws moved.
