#!/usr/bin/python3
"""Two nodes die, and `maintenance begin` is given for a third before they are declared down. It holds no roll call,
and drops the only live member of some groups, which then wait for the dead. The control gives it 2 s later."""

import os
import signal
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate, within

isolate()
c = Cluster(nodes=5)
data = os.urandom(128 * MIB)
c.do("volume", "create", "db", "--size", "128M")
c.write("db", 0, data)
for attempt in range(5):
    time.sleep(2)
    c.send("node-1", signal.SIGKILL)
    c.send("node-2", signal.SIGKILL)
    time.sleep(2 if IS_CONTROL else 0.01)
    begun = c.run("maintenance", "begin", "node-0")
    if IS_CONTROL or begun.returncode == 0 or attempt == 4:
        break
    c.start("node-1", "node-2")
    time.sleep(1)
    assert c.until_clean(), "the nodes did not come back"
is_written = within(45, lambda: c.write("db", 0, data) or True) is True
groups = c.status()["groups"]
finish(
    not is_written or groups["no_copy"],
    f"it said {(begun.stdout + begun.stderr).strip()!r}; "
    f"{groups['no_copy']} groups have no live copy, and writes {'went on' if is_written else 'have waited 45 s'}",
)
