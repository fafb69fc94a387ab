# promises-10: a disk that stayed sick was taken back, refilled and sidelined again

**How it showed.** A disk on which one operation in fifty was slow was sidelined three times in 106 s, and its data moved twice each time.

**Cause.** A sidelined node is a learner, and is sent every write of its groups, so its probation is served under real work. Once its copies had been rebuilt elsewhere it had none, and passed.

**Fix.** Such a node is no longer on probation. It stays out until it has a new disk or an operator readmits it. `status` and `node explain` say so, and the JSON has `replaced`.
A relapse makes the next probation four times as long, and not twice: 20 s, 80 s, and then longer than the usual `rebuild-after`.

**Tests.** `a_sick_disk_whose_copies_were_rebuilt_stays_out…` and `a_disk_that_is_sick_only_as_a_member…` both fail without the fix. On real processes the script saw one verdict in 150 s.

**Cost.** A disk that recovers only after `rebuild-after` needs an operator, which is an exception to P62. So the scenarios, many of which set that to 3 s, now readmit a `replaced` node when they wait for the cluster to heal.

**Attacked.** With `rebuild-after` at 3 s, a node of three and of six was paused, powered off, or cut off in three ways, for 15 s. Each returned unaided, with no verdict. So did a slow disk among three nodes, where nothing can be rebuilt.
Among six it stayed out. With `rebuild-after` under the probation of 20 s, that happens to every node that is sidelined and can be rebuilt.
