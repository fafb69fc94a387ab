#!/usr/bin/python3
"""NBD's specification says that a list of metadata contexts with no query must have all that can be chosen, or a wildcard for them.
With `control` it looks for `base:allocation` instead."""

import nbd
from rig import CONTROL, Cluster, verdict

cluster, wanted = Cluster(), "base:allocation" if CONTROL else "ballast:changed:monday"
for line in ["volume create vm --size 64M", "snapshot create vm@monday", "snapshot create vm@tuesday"]:
    cluster.do(line)
handle, listed = nbd.NBD(), []
handle.set_opt_mode(True)
handle.connect_uri(cluster.uri("vm@tuesday"))
handle.opt_list_meta_context(listed.append)
handle.add_meta_context(wanted)
handle.opt_go()
assert handle.can_meta_context(wanted)
verdict(not any(wanted.startswith(it.rstrip("*")) for it in listed), f"{wanted} can be chosen, and the list has {', '.join(listed)}")
