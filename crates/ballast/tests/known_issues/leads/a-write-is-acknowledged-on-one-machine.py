#!/usr/bin/python3
"""Two of three nodes turn out to be on one machine, since they come to listen at one address. The third is then killed, and a client
writes.

The write should wait, since both copies would be in one failure domain. With `control`, the two have addresses of their own, so the
write is safe.
"""

import signal
from pathlib import Path

from rig import CONTROL, Cluster, Later, block, call, connect, sleep, until, verdict

cluster = Cluster(1)
cluster.run("volume", "create", "db", "--size", "4M")
handle = connect(cluster.unix("db"))
handle.pwrite(block("old"), 0)
for number, name in enumerate(cluster.nodes[:2]):
    address, config = f"192.0.2.{1 + number * CONTROL}", Path(f"c/config/{name}.toml")
    call("ip", "route", "replace", "local", address, "dev", "lo").check_returncode()
    cluster.stop(name, number=signal.SIGTERM)
    config.write_text(config.read_text().replace(cluster.all[name]["host"] + ":7400", f"{address}:{7400 + 10 * number}"))
    cluster.start(name), sleep(1)
    assert until(cluster.is_clean, 60)
hosts = {it["name"]: it["host"] for it in cluster.json("status")["nodes"]}
cluster.stop("node-2")
is_answered = Later(lambda: handle.pwrite(block("new"), 0) or True).wait(15) is True
acting = [hosts[it] for it in cluster.json("volume", "locate", "db", "0")["acting"]]
verdict(
    is_answered and len(set(acting)) == 1,
    f"the write {'was acknowledged' if is_answered else 'waits'}, and its members' hosts are {acting}",
)
