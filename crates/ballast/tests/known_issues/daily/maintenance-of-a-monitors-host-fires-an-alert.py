#!/usr/bin/python3
"""watching.md says that "a host in maintenance fires none" of the alerts. A host that also has a monitor raises BallastMonitorAbsent.
This runs Prometheus with the shipped files from $REPOSITORY. The rule waits five minutes, so an alert that is pending counts.

The control works on a host that has no monitor."""

import json
import os
import shutil
import subprocess
import time
import urllib.request

from machines import Cluster
from rig import CONTROL, until, verdict

cluster = Cluster({f"h{it}": f"r{it}" for it in range(4)}, disks="ab", monitors=("h0", "h1", "h2"))
cluster.run("credential", "issue", "read-only", "prometheus", "-o", "prometheus.pem")
shipped = os.path.join(os.environ["REPOSITORY"], "packaging/prometheus")
shutil.copy(f"{shipped}/alerts.yml", ".")
text = open(f"{shipped}/prometheus.yml").read().replace("hypervisor1", cluster.addresses["hv"])
for it in range(3):
    text = text.replace(f"10.0.{it}.1", cluster.addresses[f"h{it}"])
open("prometheus.yml", "w").write("global: {evaluation_interval: 5s}\n" + text)
subprocess.Popen(
    ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--web.listen-address=127.0.0.1:9090"],
    stderr=subprocess.DEVNULL,
)


def ask(query):
    try:
        page = urllib.request.build_opener(urllib.request.ProxyHandler({})).open(f"http://127.0.0.1:9090/api/v1/query?query={query}")
        return [it["metric"] for it in json.load(page)["data"]["result"]]
    except OSError:
        return []


assert until(lambda: len(ask("ballast_daemon_info")) == 12, 90, 1), "Prometheus did not find every daemon"
host = "h3" if CONTROL else "h2"
cluster.show(f"maintenance begin {host}").check_returncode()
cluster.terminate(*[name for name, (where, _) in cluster.daemons.items() if where == host])
time.sleep(45)
assert ask("ballast_findings%7Bkind=%22maintenance%22%7D%3E0"), "Prometheus did not see the maintenance"
alerts = [it["alertname"] for it in ask("ALERTS")]
verdict(alerts, f"45 s after {host} was put in maintenance and stopped, the alerts that are pending or firing are {alerts}")
