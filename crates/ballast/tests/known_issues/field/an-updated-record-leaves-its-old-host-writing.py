#!/usr/bin/python3
"""An attachment's connector is updated to another host, as by `openstack volume attachment set`. The new host writes, and then the
old one does. With `single`, the volume has no multiattach.

The update should be refused, and harm nothing. The attachment is then deleted and another is made, as with `control`."""

import sys

from openstack import attach, connect, create, detach, holders, make_type
from rig import CONTROL, verdict

volume = create(make_type("disks", multiattach="single" not in sys.argv))
record = attach(volume, 0)
(old := connect(record, 0)).write("old")
updated = None
if not CONTROL:
    try:
        updated = attach(volume, 1, reserved=record)
    except Exception as error:
        assert "cannot be moved" in str(error), error
        old.write("old")
if not updated:
    detach(volume, record)
record = updated or attach(volume, 1)
has_written, is_taken = connect(record, 1, patience=10).can_write("new"), old.can_write("stale")
verdict(
    is_taken or not has_written,
    f"the new host's write {'ended' if has_written else 'waits'}, the old one's was {'taken' if is_taken else 'refused'}, "
    f"and Cinder's one record stands for {holders(volume)}",
)
