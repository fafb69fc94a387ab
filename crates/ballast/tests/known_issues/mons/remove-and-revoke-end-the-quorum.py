#!/usr/bin/python3
"""`monitor remove` of one monitor and `credential revoke` of another are each safe, and whichever comes second is
refused. If both arrive while another entry is being written, both are carried out, and the monitors never have a
quorum again. The monitors' disks take 3 ms for a write, and volumes are being created meanwhile.
The control gives the two orders one after the other."""

import random
import shutil
import threading
import time

from admin import Cluster, together
from rig import CONTROL, MIB, verdict

for attempt in range(1, 3 if CONTROL else 31):
    c = Cluster()
    for name in c.names("monitor"):
        c.give_fault_disk(name)("slow 0 3 1")
    is_over = threading.Event()

    def create():
        while not is_over.is_set():
            c.api(c.host("monitor-0"), "POST", "volumes", [{"name": f"v{random.getrandbits(40)}", "size": MIB, "shared": False}], timeout=1)

    for _ in range(2):
        threading.Thread(target=create, daemon=True).start()
    time.sleep(0.3)

    def remove():
        return (time.sleep(random.uniform(0, 0.015)), c.attempt("monitor", "remove", "monitor-2"))[1]

    def revoke():
        return c.attempt("credential", "revoke", "monitor-1")

    outcomes = (remove(), revoke()) if CONTROL else together(revoke, remove)[::-1]
    is_over.set()
    said = [(it.returncode, (it.stdout + it.stderr).splitlines()[0][:70]) for it in outcomes]
    print(attempt, said)
    time.sleep(1.5)
    if not c.until(lambda it: True, 10):
        c.terminate(*c.names("monitor"))
        c.start(*c.names("monitor"))
        if not c.until(lambda it: True, 20):
            assert all(map(c.is_alive, c.names("monitor"))), "a monitor did not start again"
            print(c.attempt("status").stderr)
            verdict(
                True,
                f"at attempt {attempt}, remove and revoke said {said}; all three monitors run, and have no quorum even after a restart",
            )
    c.parent.kill(), c.parent.wait(), c.kill(*c.all)
    shutil.rmtree(c.dir)
verdict(False, f"the quorum stood in {attempt} attempts")
