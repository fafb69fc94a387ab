#!/usr/bin/python3
"""Hosts are attached under Cinder, and the monitors are restored from an earlier backup. One volume's instance then migrates live.
Another, which has multiattach, has its state reset and is attached on a third host.

The migration should begin, and the forgotten hosts be cut off. With `control`, the backup is taken after the attachments."""

import os
import select
import shutil
import signal
import uuid
from contextlib import suppress

from openstack import admin_action, attach, cluster, connect, create, make_type
from rig import CONTROL, Refused, until, verdict

instance, private, shared = str(uuid.uuid4()), create(make_type("private")), create(make_type("shared", multiattach=True))
cluster.do("monitor backup backup")
connect(attach(private, 0, instance), 0).write("old")
forgotten = [attach(shared, it) for it in (0, 1)]
connect(forgotten[0], 0).write("old")
if CONTROL:
    cluster.do("monitor backup backup")
ends = [os.pidfd_open(it["pid"]) for it in cluster.all.values()]
for name in cluster.all:
    cluster.send(name, signal.SIGTERM)
assert all(select.select([it], [], [], 60)[0] for it in ends)
for name, daemon in cluster.all.items():
    if daemon["role"] == "monitor":
        shutil.rmtree(daemon["state"])
    if daemon["role"] == "node":
        assert until(lambda: cluster.do(f"node inventory c/config/{name}.toml >{name}.json", check=False)[0] == 0)
cluster.do("monitor restore c/config/monitor-0.toml backup node-*.json")
for name in cluster.all:
    cluster.start(name)
assert until(lambda: cluster.do("health", check=False)[0] == 0 and sum(it["up"] for it in cluster.get("status")["gateways"]) == 3)

migration = "was refused"
with suppress(Exception):
    migration = attach(private, 1, instance) and "began"
admin_action(shared, "os-reset_status", {"status": "available", "attach_status": "detached"})
(new := connect(attach(shared, 2), 2)).write("new")
with suppress(Refused):
    connect(forgotten[0], 0).write("stale")
verdict(new.read() != "new" or migration != "began", f"the migration {migration}, and the forgotten host's successor reads {new.read()!r}")
