#!/usr/bin/python3
"""tools5-4. Two members of some groups are down. `scrub --wait` should give them a minute and then fail, as it does with `control`,
in which only one is."""

import os
import subprocess
import time

from rig import CONTROL, MIB, Cluster, verdict

c = Cluster(size="512M")
c.run("volume", "create", "vm", "--size", "16M")
c.write("vm", 0, os.urandom(16 * MIB))
c.kill(*c.names("node")[: 1 if CONTROL else 2])
time.sleep(3)
try:
    done = c.attempt("scrub", "--wait", timeout=100)
except subprocess.TimeoutExpired:
    verdict(True, f"`scrub --wait` still waits after 100 s, with {c.status()['scrub']}")
verdict(not done.returncode, f"`scrub --wait` said {(done.stdout + done.stderr).strip()!r}")
