# mends24-1: a forgotten idle sharer takes its successor's departure

**Found by** [an attempt to break](../checks/mends24.md) the fix of [mends23-2](mends23-2-a-restore-hides-an-idle-stranded-sharer.md), under real libvirt. It lost a confirmed write, and was older than that fix.

**How it shows.** A domain ran idle on a shared volume, over NBD. The monitors were restored from a backup that was older than its start. Its gateway stayed away, so the domain was started on another hypervisor, and then the gateway returned.
The successor began to migrate, and then so did the replaced instance, which should have been refused. The replaced guest made a read, and the successor a write, which was confirmed.
The successor's departure freed the replaced instance's target, which overwrote that block. The rightful target waited.

It showed in 2 of 2 runs, and in 1 of 1 before the fix. With no restore the second migration was refused, and the block was right.
The replaced instance also wrote if its successor had written nothing, in 1 of 1. If the successor wrote before the replaced guest connected again, that guest's migration failed and nothing was lost, in 3 of 3, but the rightful target waited.

**Cause,** by reading. The nodes hear only of holds, so the restored monitors do not know the old instance until it connects. `check_sharers_arrival` counts only one held instance, and `target_awaits` lets the second target await a departure.
When the old instance connects, `connect_sharer` holds it, but leaves that target as it is.

**Fix.** The rule for [mends22-4](mends22-4-a-late-departure-frees-the-next-migrations-target.md) covers it: the second target arrives beside a held one, so both await a confirmation. It needs no knowledge of the forgotten instance.

That left the forgotten instance migrating alone, and departing before it had ever connected. Its departure now frees nothing if another instance has started since the restore.

**Tests.** `a_departure_frees_no_target_of_an_idle_instance_that_a_restore_forgot`, and `the_departure_of_an_instance_that_a_restore_forgot…`.

**Script.** This shows it on real processes, and is not in CI. It belongs in `leads/`.

```python
"""The replaced instance should not write. With `control` nothing is restored. With `unwritten` the successor writes only once it has moved."""

import signal
import sys

from rig import CONTROL, Cluster, Later, patiently, peek, say, until, verdict, words_of
from virt import NBD, disk, hypervisors, write

cluster = Cluster(4)
cluster.run("volume", "create", "vm1", "--size", "64M", "--shared")
cluster.run("volume", "create", "other", "--size", "1M", "--shared")
here, there, third, fourth = hypervisors(cluster, 4)
own = disk(NBD, "vm1")


def begin(origin, goal):
    moving = Later(lambda: origin.migrate(goal, own, options="--bandwidth 1"))
    assert until(lambda: "Memory processed" in origin.virsh("domjobinfo vm1").stdout or moving.result, 30)
    return moving


cluster.run("monitor", "backup", "backup")
old = there.boot(own)
old.run(write("old").replace("conv=sync", "conv=sync,fsync"))
old.link.close()
if CONTROL:
    cluster.stop(*cluster.all, number=signal.SIGTERM)
else:
    cluster.restore("backup").check_returncode()
cluster.start(*(it for it in cluster.all if it != "gateway-1"))
assert until(cluster.is_clean, 60, 0.5)
[patiently(lambda it=it: peek(cluster.unix("other", it)), 60) for it in (0, 2, 3)]
successor = here.boot(own)
cluster.start("gateway-1")
patiently(lambda: peek(cluster.unix("other", 1)), 60)

rightful, stale = begin(here, third), begin(there, fourth)
say("refusals:", [words_of(it.result)[-300:] for it in (rightful, stale) if it.result])
say("read:", there.console().attempt("dd if=/dev/vda of=/dev/null bs=4k count=1 iflag=direct", 2))
"unwritten" in sys.argv or say("write:", successor.attempt(write("successor"), 5))
successor.link.close()
here.virsh("migrate-setspeed vm1 1000")
has_written = (here if rightful.wait().returncode else third).console().attempt(write("successor"), 6)
there.virsh("migrate-setspeed vm1 1000")
say("the replaced one's migration:", stale.wait().returncode, words_of(stale.wait())[-300:])
place = there if stale.wait().returncode else fourth
place.virsh("resume vm1")
console = place.console()
console.status(2), console.attempt(write("replaced"), 6)
found = peek(cluster.unix("vm1", 2))
verdict(found != "successor", f"the successor's write {'ended' if has_written else 'waits'}, and its block reads {found!r}")
```
