#!/usr/bin/python3
"""core4-3. A monitor's disk fails its requests for some seconds. The monitor should wait for it, as a node does, and vote again. The
control leaves the disk sound."""

import time

from admin import Cluster
from rig import CONTROL, verdict

c = Cluster()
disk = c.give_fault_disk("monitor-2")
if not CONTROL:
    disk("eio 1")
c.run("volume", "create", "db", "--size", "4M")
# Long enough for it to meet the errors again as it starts.
time.sleep(4)
disk("heal")
is_back = c.until_all_vote() and c.is_alive("monitor-2")
verdict(not is_back, "monitor-2 " + ("votes again" if is_back else "has ended by itself"))
