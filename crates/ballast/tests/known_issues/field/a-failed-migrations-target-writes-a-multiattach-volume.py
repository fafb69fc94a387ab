#!/usr/bin/python3
"""The only instance of a multiattach volume is in a live migration, which fails with both sides running. The target writes.

That write should wait, since the source is still attached. With `control`, the volume has no multiattach.
With `several`, it has another instance. That comes during the migration with `later`, and is on the target's host with `beside`.
Whichever comes to that host second should be refused. With `trusting`, `ballast_trust_migrations` gives that up."""

import sys
import uuid
from pathlib import Path

from openstack import attach, connect, create, holders, make_type, trust_migrations
from rig import CONTROL, verdict


def attach_unless_beside(*arguments):
    try:
        return attach(*arguments)
    except Exception as error:
        if "beside" not in sys.argv or "ballast_trust_migrations" not in str(error) + Path("cinder.log").read_text():
            raise


if "trusting" in sys.argv:
    trust_migrations()
instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=not CONTROL))
neighbours_host = 1 if "beside" in sys.argv else 2
if "several" in sys.argv and "later" not in sys.argv:
    attach(volume, neighbours_host)
source = connect(attach(volume, 0, instance), 0, patience=10)
arrival = attach_unless_beside(volume, 1, instance)
target = arrival and connect(arrival, 1, patience=10)
if "later" in sys.argv:
    attach_unless_beside(volume, neighbours_host)
source.write("source")
target and target.can_write("target")
verdict(source.read() != "source", f"the source reads {source.read()!r}, and the holders are {holders(volume)}")
