#!/usr/bin/python3
"""The monitors go back, so the operator saves their state with `backup --outdated`, and restores the nightly backup. That lacks a snapshot,
so the cluster overwrites its layer. The operator then restores the saved state, which has the snapshot. That must be refused.
The control tries an ordinary backup of the same state instead."""

import time

from damage import differing
from rig import CONTROL, MIB, Cluster, allow, verdict

allow(110)
c = Cluster(size="512M")
monitors = c.names("monitor")
c.run("volume", "create", "db", "--size", "8M")
c.write("db", 0, b"1" * 8 * MIB)
c.run("snapshot", "create", "db@sunday")
c.run("monitor", "backup", "nightly")
c.write("db", 0, data := b"2" * 8 * MIB)
c.run("snapshot", "create", "db@monday")
c.run("monitor", "backup", "ordinary")
c.save_monitors("old")
c.run("snapshot", "create", "db@tuesday")
c.read("db@tuesday")
time.sleep(1)

c.kill(*monitors)
c.put_monitors("old")
c.forget_markers()
c.start(*monitors)
assert c.is_outdated(), "the monitors were not found to be outdated"
c.run("monitor", "backup", "--outdated", "outdated")
assert c.restore("nightly").returncode == 0
c.start(*c.all)
assert c.until_clean()
c.write("db", 0, b"3" * 8 * MIB)

if (done := c.restore("ordinary" if CONTROL else "outdated")).returncode:
    verdict(False, f"the second restore was refused: {done.stderr.strip()}")
c.start(*c.all)
assert c.until_clean()
wrong, _ = differing(c.read("db@monday"), data)
verdict(wrong, f"the second restore was accepted, and {wrong} of db@monday's 2048 blocks read wrong")
