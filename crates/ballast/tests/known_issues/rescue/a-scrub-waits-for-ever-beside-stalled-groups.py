#!/usr/bin/python3
"""tools5-4. Two members of some groups are down. `scrub --wait` should give them a minute and then fail, as it does with `control`,
in which only one is."""

import os
import subprocess
import time

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate()
c = Cluster()
c.do("volume", "create", "vm", "--size", "16M")
c.write("vm", 0, os.urandom(16 * MIB))
c.kill(*c.names("node")[: 1 if IS_CONTROL else 2])
time.sleep(3)
try:
    done = c.run("scrub", "--wait", timeout=100)
except subprocess.TimeoutExpired:
    finish(True, f"`scrub --wait` still waits after 100 s, with {c.status()['scrub']}")
finish(not done.returncode, f"`scrub --wait` said {(done.stdout + done.stderr).strip()!r}")
