# shortfall-1: healthy nodes were sidelined and replaced during a rebuild

**How it showed.** In the simulator, with `rebuild-after` at 1 s, a rebuild on weak disks had up to four of eight healthy nodes sidelined because "its peers cannot work with it". Their copies were then rebuilt too.
Among short stalls, one rebuild took 285 s where the calm one took 18. No release had this bug.

**Causes.** The clock of a node that its groups lack ran on while it was learning, so one short leave after 10 s of a slow rebuild convicted it. And a node that is only busy can be on leave for 10 s on end.

**Fix.** The clock runs backwards while the node learns. That alone still sidelined a node in each of the four draws of `not_in_a_rebuild_on_weak_disks`.
So the clock also begins anew whenever a node on leave reports that a peer has answered its ping, and then none was.

**What is left.** A node on leave that some peers reach, and others do not, is never rebuilt by this rule.
