# tools3-1: a dead node kept an emptied cluster "full"

**Who found it.** The independent check [tools3](../checks/tools3.md).

**How it showed.** A node of a full cluster died, and all data was deleted. `df` and `health` still said that nothing could be written, while tenants wrote.

**Cause.** The cluster's room was worked out from what each node had last said that it used.

**Fix.** A node that is down counts for no more than its groups hold now, by the sizes on which quotas already rest. While any of those is unknown, its last word stands.

**Test.** `a-dead-node-keeps-an-emptied-cluster-full.py`.

**Cost.** None is known.
