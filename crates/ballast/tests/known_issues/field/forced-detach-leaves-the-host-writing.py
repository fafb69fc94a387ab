#!/usr/bin/python3
"""An operator forces a volume off a host, and names that host as Cinder's API reference does, by its iSCSI initiator, and by its name too.
With `control` the connector also has the host's NQN."""

from openstack import admin_action, attach, cluster, connect, connector, create, holders, make_type, settled
from rig import CONTROL, sh, verdict

volume = create(make_type("disks"))
attachment = attach(volume, 0)
host = connect(attachment, 0)
host.write("what was written before the detach")
named = {key: connector(0)[key] for key in ["host", "initiator"] + ["nqn"] * CONTROL}
try:
    admin_action(volume, "os-force_detach", {"attachment_id": attachment.id, "connector": named})
except Exception as error:
    assert not CONTROL, error
    verdict(False, f"the forced detach was refused: {str(error).splitlines()[0]}")
settled(volume)
host.can_write("what was written after the detach")
found = sh(f"/usr/bin/python3 -m nbd -u {cluster.uri(volume.name)} -c 'print(h.pread(4096, 0).rstrip(bytes(1)).decode())'")
verdict(
    "before" not in found,
    f"the forced detach succeeded, the volume is {volume.status} with {len(holders(volume))} holders, and it holds {found}",
)
