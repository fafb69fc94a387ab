#!/usr/bin/python3
"""A VM writes through its attachment, and a backup reads one of the volume's snapshots. `volume delete --force` is
refused because of the backup, but has ended the attachment without a word, so the volume stays and its VM has lost it.
The control leaves `--force` out."""

import re

import nbd
from rig import IS_CONTROL, Cluster, finish, isolate

isolate()
c = Cluster()
c.do("volume", "create", "db", "--size", "4M")
c.do("snapshot", "create", "db@night")


def connect(export):
    handle = nbd.NBD()
    handle.set_export_name(export)
    handle.connect_unix(f"{c.dir}/gateway-0.sock")
    return handle


guest, backup = connect(c.get("volume", "attach", "db", "--holder", "vm")["export"]), connect("db@night")
guest.pwrite(b"a" * 4096, 0)
done = c.run("volume", "delete", "db", "--yes", *["--force"] * (not IS_CONTROL))
if done.returncode == 0:
    finish(False, "the volume was deleted")
try:
    guest.pwrite(b"b" * 4096, 0)
    can_write = True
except nbd.Error:
    can_write = False
finish(
    not can_write and not re.search("attach|detach", done.stderr),
    f'the command said "{done.stderr.strip()}"; the volume has '
    f"{len(c.get('volume', 'info', 'db')['attachments'])} attachments, and the VM {'can' if can_write else 'cannot'} write",
)
