#!/usr/bin/python3
"""core4-3. A monitor's disk fails its requests for a second. The monitor should wait for it, as a node does, and vote again. The
control leaves the disk sound."""

import time

from rig import IS_CONTROL, Cluster, finish, isolate

isolate()
c = Cluster()
disk = c.give_fault_disk("monitor-2")
if not IS_CONTROL:
    disk("eio 1")
c.do("volume", "create", "db", "--size", "4M")
time.sleep(1)
disk("heal")
time.sleep(15)
is_alive = c.is_alive("monitor-2")
finish(not is_alive, "monitor-2 " + ("runs" if is_alive else "has ended by itself"))
