#!/usr/bin/python3
"""A client has read half of a snapshot when the gateway stops for a restore. The snapshot is later than the backup, so the operator
takes it again, as the runbook says. The client reconnects and reads the rest. With `known`, the backup has the snapshot, which is
deleted and taken again after the restore. The control does that after a restart of every daemon, with no restore.
With `forgetful`, the gateway loses its register of clients meanwhile, as with its shared memory."""

import sys
from pathlib import Path

import nbd
from rig import CONTROL, MIB, Cluster, allow, verdict

allow(100)
c = Cluster(size="512M")
c.run("volume", "create", "db", "--size", "2M")
c.write("db", 0, b"1" * 2 * MIB)
c.run("monitor", "backup", "backup")
c.run("snapshot", "create", "db@nightly")
if "known" in sys.argv:
    c.run("monitor", "backup", "backup")
c.write("db", 0, b"2" * 2 * MIB)
first = (reader := c.open("db@nightly")).pread(MIB, 0)
if CONTROL:
    c.terminate(*c.all)
else:
    assert c.restore("backup").returncode == 0
if "forgetful" in sys.argv:
    for register in Path("/dev/shm").glob("ballast-*/*-clients-*"):
        register.unlink()
c.start(*c.all)
assert c.until_clean()
if c.json("snapshot", "list", "db"):
    c.run("snapshot", "delete", "db@nightly", "--yes")
c.run("snapshot", "create", "db@nightly")
try:
    second = c.open("db@nightly").pread(MIB, MIB)
except nbd.Error as error:
    verdict(False, f"the reader was refused: {error}")
verdict(first != second, f"the reader of db@nightly got {first[:4].decode()} before it reconnected, and {second[:4].decode()} after")
