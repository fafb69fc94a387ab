#!/usr/bin/python3
"""Host 0 hangs with an ordinary volume. The operator resets only the volume's status, as `openstack volume set --state available` does,
and attaches it to another instance on host 1. That one reads the volume and begins to write. Ten seconds later host 0 wakes.

The attachment should be refused, or host 0 be cut off. With `control`, the reset has `--detached` too.
"""

import signal
import threading

from openstack import admin_action, attach, cluster, connect, create, holders, make_type
from rig import CONTROL, Refused, until, verdict


def reconnects_and_writes():
    try:
        return connect(former, 0).can_write("stale")
    except Refused:
        return False


volume = create(make_type("disks"))
old = connect(former := attach(volume, 0), 0)
old.write("at first")
cluster.send("gateway-0", signal.SIGSTOP)
admin_action(volume, "os-reset_status", {"status": "available", **({"attach_status": "detached"} if CONTROL else {})})
try:
    attachment = attach(volume, 1)
except Exception as error:
    assert not CONTROL, error
    verdict(False, f"the attachment was refused: {str(error).splitlines()[0]}")
new, wrote = connect(attachment, 1, patience=30), []
assert new.read() == "at first"
writing = threading.Thread(target=lambda: wrote.append(new.can_write("the successor's")))
writing.start()
writing.join(10)
print("after 10 s the new instance's write", "has ended" if wrote else "still waits", "and the holders are", holders(volume))
cluster.send("gateway-0", signal.SIGCONT)
late = old.can_write("stale") or until(reconnects_and_writes, 8)
writing.join()
print("the holders are now", holders(volume))
verdict(
    late or wrote != [True],
    f"the old host's late write was {'taken' if late else 'refused'}, and the new instance's {'was taken' if wrote[0] else 'failed'}",
)
