#!/usr/bin/python3
"""The monitors all go back to an older state, and run for a moment before a node tells them so. The runbook then
has the operator save that state with `monitor backup --outdated`, and restore it. The restore misses the changes that
the true history made in the epochs which the old monitors have given out again.

The control saves the same old state in the same way, but the nodes are heard before it has gained an epoch."""

import os
import time

from rig import IS_CONTROL, MIB, Cluster, differing, finish, isolate

isolate()
c = Cluster(gateways=4)
monitors, nodes, gateways = c.names("monitor"), c.names("node"), c.names("gateway")
first, second, third = (os.urandom(8 * MIB) for _ in range(3))
c.do("volume", "create", "db", "logs", "--size", "8M")
c.write("db", 0, first)
c.do("snapshot", "create", "db@monday")
c.write("db", 0, second)
c.do("snapshot", "create", "db@tuesday")
c.write("logs", 0, third)

# The monitors' machines are imaged, as a nightly job might do.
time.sleep(1)
c.save_monitors("old")
imaged_at = c.until_clean()["epoch"]

c.do("snapshot", "rollback", "db@monday", "--yes")
c.do("volume", "resize", "logs", "--size", "16M")
c.write("logs", 8 * MIB, second)
c.write("db", 0, third[:MIB])
expected = {"db": third[:MIB] + first[MIB:], "logs": third + second}
assert all(c.read(name) == data for name, data in expected.items()), "the volumes were wrong before the fault"
time.sleep(2)
print(f"the monitors were imaged at epoch {imaged_at}, and have come to {c.status()['epoch']}")

# The site loses power, and the monitors' machines are put back to their images.
c.kill(*c.all)
c.forget_markers()
c.put_monitors("old")
if IS_CONTROL:
    c.start(*nodes)
    time.sleep(1)
    c.start(*monitors)
else:
    # The hypervisors come up one after another, and the storage hosts take longest.
    c.start(*monitors)
    for name in gateways:
        time.sleep(2)
        c.start(name)
    time.sleep(2)
    print("the old monitors have come to epoch", c.until(lambda it: True)["epoch"])
    c.start(*nodes)
assert c.is_outdated(), "the monitors were not found to be outdated"

saved = c.run("monitor", "backup", "--outdated", "outdated.backup")
if saved.returncode:
    finish(False, f"the backup was refused: {saved.stderr.strip()}")
restored = c.restore("outdated.backup")
if restored.returncode:
    finish(False, f"the restore refused: {restored.stderr.strip()}")
c.start(*c.all)
assert c.until_clean(), "the cluster did not come back"
faults = []
for name, data in expected.items():
    c.do("volume", "forget-guests", name)
    got = c.read(name)
    if len(got) != len(data):
        faults.append(f"{name} has {len(got) // MIB} MiB of its {len(data) // MIB}")
    elif got != data:
        faults.append(f"{name} reads {differing(got, data)[0]} wrong blocks of {len(data) // 4096}")
finish(faults, "the restore succeeded, and " + ("; ".join(faults) or "both volumes read as they last did"))
