#!/usr/bin/python3
"""With every daemon up, `health` exits with 1 just after a drain or an undrain. It says that groups are not taking writes, and
to bring back the nodes that are down.

The control gives orders that move nothing."""

import threading
import time

from machines import Cluster
from rig import CONTROL, MIB, verdict

cluster = Cluster({f"h{it}": "r" for it in range(6)})
cluster.run("volume", "create", "v", "--size", "1G")
guest, longest = cluster.open("v"), [0]
for chunk in range(256):
    guest.pwrite(b"a" * 4096, chunk * 4 * MIB)


def write():
    while True:
        for chunk in range(256):
            began = time.monotonic()
            guest.pwrite(b"b" * 4096, chunk * 4 * MIB)
            longest[0] = max(longest[0], time.monotonic() - began)


threading.Thread(target=write, daemon=True).start()
failures = []
for order in ["undrain" if CONTROL else "drain", "undrain"] * 5:
    assert cluster.until_clean()
    time.sleep(3)
    longest[0] = 0
    cluster.run("node", order, "h5")
    health = cluster.attempt("health")
    time.sleep(1)
    if health.returncode == 1 and longest[0] < 0.25:
        failures.append(longest[0])
        print(health.stdout if len(failures) == 1 else "again")
verdict(
    len(failures) >= 2,
    f"health said Failing after {len(failures)} of 10 orders, with no node down and no write slower than "
    f"{1000 * max(failures, default=longest[0]):.0f} ms",
)
