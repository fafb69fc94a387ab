"""The second client: tenants and a judge that share no code with Ballast or with its first client.

    main.py FOLDER PROGRAM CLUSTER

A scenario starts this, and sends it requests over FOLDER/socket. Each is a line of JSON that names a method of
`Tenants` and gives its arguments. The answer is {"done": RESULT}, or {"wrong": WHAT WAS FOUND}.
"""

import json
import socket
import sys
import time
import traceback
from pathlib import Path

import tenant
from shadow import Wrong
from snapshots import Cluster, Curator


class Tenants:
    def __init__(self, cluster):
        self.cluster, self.all = cluster, {}

    def add(self, habits, places):
        kind = getattr(tenant, habits.pop("kind"))
        self.all[habits["name"]] = kind(places=places, cluster=self.cluster, **habits)

    def add_curator(self, seed, tolerated):
        self.all["curator"] = Curator(self.cluster, seed, tolerated)

    def remove(self, name):
        self.all[name].hear()
        self.all.pop(name).kill()

    def tell(self, name, order):
        return self.all[name].order(order)

    def tell_all(self, order):
        return [self.tell(name, order) for name in self.all]

    def check(self):
        for each in self.all.values():
            each.hear()

    def writers_during(self, seconds):
        since = time.monotonic()
        time.sleep(seconds)
        echoes = (it for it in self.all.values() if isinstance(it, tenant.Echo))
        return [it.name for it in echoes if it.last_acknowledged_was_sent.value >= since]


def main():
    folder, program, cluster = map(Path, sys.argv[1:])
    tenants, link = Tenants(Cluster(program, cluster, folder)), socket.socket(socket.AF_UNIX)
    link.connect(str(folder / "socket"))
    for line in link.makefile():
        method, *arguments = json.loads(line)
        try:
            answer = {"done": getattr(tenants, method)(*arguments)}
        except Exception as error:
            answer = {"wrong": str(error) if type(error) is Wrong else traceback.format_exc()}
        link.sendall(json.dumps(answer).encode() + b"\n")


main()
