#!/usr/bin/python3
"""mends7-3. `volume export` is started with SIGINT ignored, as a shell script's background job is, and then gets one. It should go on.
With `hangup` it gets SIGHUP, and with `early` it gets SIGTERM while its snapshot waits for a stalled gateway. It should leave nothing.
The control sends no signal."""

import os
import signal
import subprocess
import sys
import time

from rig import BALLAST, CONTROL, MIB, Cluster, allow, until, verdict

allow(100)
c = Cluster(size="512M")
c.run("volume", "create", "db", "--size", "128M")
c.write("db", 0, os.urandom(128 * MIB))
(tenant := c.open("db")).pwrite(b"x" * 512, 0)
os.mkdir("out")
number = signal.SIGTERM if "early" in sys.argv else signal.SIGHUP if "hangup" in sys.argv else signal.SIGINT
signal.signal(signal.SIGINT, signal.SIG_IGN)
signal.signal(signal.SIGHUP, signal.SIG_DFL)
if "early" in sys.argv:
    c.send("gateway-0", signal.SIGSTOP)
export = subprocess.Popen([BALLAST, "--cluster", c.dir, "volume", "export", "db", "out/copy"])
if "early" in sys.argv:
    time.sleep(0.5)
else:
    assert until(lambda: os.listdir("out"), 20, 0.001)
    c.send("gateway-0", signal.SIGSTOP)
    time.sleep(0.05)
if not CONTROL:
    export.send_signal(number)
time.sleep(0.5)
c.send("gateway-0", signal.SIGCONT)
code = export.wait(60)
time.sleep(3)
left = [it["name"] for it in c.json("snapshot", "list", "db")] + [it for it in os.listdir("out") if it != "copy"]
verdict(left or (code and number == signal.SIGINT), f"the export ended with {code}, and left {left or 'nothing'} behind")
