#!/usr/bin/python3 -B
"""The target's gateway, which has four lanes, is reloaded while `virsh migrate --live` moves a guest with six disks.
The migration succeeds, and the guest must then be able to write to each.

With `control`, there is no reload."""

import signal
import subprocess
import time

from rig import CONTROL, NEW, Cluster, isolate, until, verdict
from virt import Hypervisor, prepare

scratch, G, volumes = isolate(), "gateway-1", [f"disk{n}" for n in range(6)]
cluster = Cluster(scratch + "/c", gateways=2, lanes=4)
prepare(scratch, NEW)
cluster.do("volume", "create", *volumes, "--size", "64M")
source, target = (Hypervisor(cluster, n, volumes) for n in range(2))
assert source.boot().write("before") == 0

virsh = subprocess.Popen(
    f"""timeout 100 virsh -q --connect {source.uri} "migrate-setmaxdowntime vm1 1000; migrate --live vm1 {target.uri} \\
    unix://{target.dir}/migration --xml {target.dir}/vm1.xml --bandwidth 4" """,
    shell=True,
    stdout=subprocess.PIPE,
    stderr=subprocess.STDOUT,
    text=True,
)
assert until(lambda: "Data processed" in source.virsh("domjobinfo vm1")[1], 40), "the migration did not begin"
if not CONTROL:
    before = cluster.log(G).count(" starting")
    cluster.signal(signal.SIGUSR2, G)
    assert until(lambda: cluster.log(G).count(" starting") > before), "the gateway did not reload"
time.sleep(2)
source.must("migrate-setspeed vm1 4000")
assert virsh.wait() == 0, virsh.stdout.read()

guest = target.console()
for volume, letter in zip(volumes, "abcdef", strict=False):
    if (status := guest.write("after", f"vd{letter}", 60)) != 0:
        print(cluster.do("volume", "info", volume) + cluster.run("status").stdout.splitlines()[0])
        verdict(True, f"the migration succeeded, but the guest's write to {volume} {'failed' if status else 'has had no answer in 60 s'}")
verdict(False, "the migrated guest wrote to all six disks")
