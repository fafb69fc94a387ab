#!/usr/bin/python3
"""One of a multiattach volume's instances migrates from a host that stays attached for a neighbour. It migrates again, and that fails.
During a third migration its neighbour leaves.

After each, the host that has the instance should be able to write."""

import uuid

from openstack import attach, connect, create, detach, holders, make_type, start_nova
from rig import verdict

start_nova()
instance, volume = str(uuid.uuid4()), create(make_type("disks", multiattach=True))
neighbour, first = attach(volume, 0), attach(volume, 0, instance)
second = attach(volume, 1, instance)
link = connect(second, 1, patience=10)
detach(volume, first)
outcomes = [link.can_write("moved")]
detach(volume, attach(volume, 2, instance))
outcomes.append(link.can_write("stayed"))
link = connect(attach(volume, 2, instance), 2, patience=10)
detach(volume, neighbour)
is_held = ("2", "migrating") in holders(volume)
detach(volume, second)
outcomes += [is_held, link.can_write("alone")]
verdict(not all(outcomes), f"the outcomes are {outcomes}, and the holders are {holders(volume)}")
