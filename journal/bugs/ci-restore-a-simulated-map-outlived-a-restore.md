# A simulated map outlived a restore of the monitors

**Found by** seed 72500000000, once a change to the pace of checkpoints had redrawn it.

**How it showed.** The restored monitors stopped, since their state was older than what node 2 had seen.

**Cause.** The simulator was wrong. It restores in no time, and lets a dead process's messages arrive. So the old leader's whole map reached a blank node that had been stopped, inventoried and started again.
A real link ends with either of its processes. The monitors were right to stop at a node that knew more than its inventory.

**Fix.** Messages about the map that were sent before a restore are lost. All others may still arrive, and no seed or limit has changed.
