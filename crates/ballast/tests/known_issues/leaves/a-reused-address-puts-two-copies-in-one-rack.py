#!/usr/bin/python3
"""A site is stopped and renumbered. One machine does not come back, and a machine of another rack now has its address.
That node counts as in the dead machine's rack for good, and groups are given two copies in its real rack.
With `control`, the node gets an address that nobody has had."""

import signal
import subprocess
import sys
from pathlib import Path

from rig import BALLAST, Failed, M, Probe, show, sleep, until

CONTROL, CHUNKS = "control" in sys.argv, 256


def readdress(node, host):
    file = Path(next(a for a in node.argv if a.endswith(".toml")))
    file.write_text(file.read_text().replace(f'"{node.host}:', f'"{host}:'))
    node.host = host


def main(c):
    c.ask("config", "set", "rebuild-after", "5s")
    c.ask("volume", "create", "v", "--size", f"{CHUNKS * 4}M")
    disk = Probe(f"{c.gateways[0].nbd}/v")
    assert all(done(30) is True for done in [disk.write(i * 4 * M, b"x" * 4096) for i in range(CHUNKS)])
    dead, heir = c.racks[0][0], c.racks[1][0]

    for part in c.monitors, c.nodes:
        [p.kill(signal.SIGTERM, wait=0) for p in part], [p.alive(30) for p in part]
    readdress(heir, "127.2.9.9" if CONTROL else dead.host)
    [p.start() for p in c.monitors], sleep(3)
    [p.start() for p in c.nodes if p is not dead]
    sleep(10)
    if not until(c.clean, 60):
        raise Failed("the rebuild did not end")

    # What `status` advises for each of the two nodes.
    heir.kill(signal.SIGTERM), heir.start()
    c.ask("node", "drain", dead.name, "--wait", timeout=60), c.ask("node", "remove", dead.name)
    sleep(10)
    if not until(c.clean, 60):
        raise Failed("the cluster did not become clean")
    print(c.ask("tree"))
    health = subprocess.run([BALLAST, "--cluster", c.dir, "health"], capture_output=True, text=True)
    print(health.stdout)

    # `rack` is what each node's own file says, and has never changed.
    sets = [c.acting("v", i * 4 * M) for i in range(CHUNKS)]
    crowded = [nodes for nodes in sets if len({n.rack for n in nodes}) < len(nodes)]
    return bool(crowded), (
        f"{len(crowded)} of {CHUNKS} chunks have two copies in one rack, with every group clean; "
        f"{heir.name} is in {heir.rack} and counts as in {c.state(heir)['rack']}; health exits {health.returncode}"
    )


show(main, nodes=9, racks=3, size=512 * M)
