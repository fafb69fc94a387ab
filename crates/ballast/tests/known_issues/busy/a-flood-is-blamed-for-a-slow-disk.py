#!/usr/bin/python3
"""P132. A neighbour floods three disks with large requests, and one of them turns 100 ms slow. `volume explain` should name it."""

from rig import MIB, eventually, spawn
from tenants import Tenants, play


def run(c):
    c.run("config", "set", "isolation", "off")
    quiet = Tenants(c, 1, 64 * MIB)
    c.run("volume", "create", "noisy", "--size", "64M")
    quiet("rate", 100)
    flood = "--name=j --thread --ioengine=nbd --time_based --runtime=30 --rw=randrw --bs=256k --iodepth=64"
    spawn("fio", "fio", *flood.split(), f"--uri=nbd://127.0.0.1:{c.gateways[0].nbd.rsplit(':')[-1]}/noisy")
    c.delay("node-2", 100)

    def culprits():
        return [sample.get("culprit") for sample in c.json("volume", "explain", "v0")]

    is_named = eventually(lambda: culprits()[-3:] == ["node-2"] * 3, 20, 0.5)
    seen = culprits()
    return not is_named, f"Of {len(seen)} samples, {seen.count('node-2')} named the slow disk, and {seen.count('noisy')} the flood."


play(run, nodes=3, mib=0, operations=0, ms=0)
