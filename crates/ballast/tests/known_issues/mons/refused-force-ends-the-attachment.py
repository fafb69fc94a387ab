#!/usr/bin/python3
"""A VM writes through its attachment, and a backup reads one of the volume's snapshots. `volume delete --force` is
refused because of the backup, but has ended the attachment without a word, so the volume stays and its VM has lost it.
The control leaves `--force` out."""

import re

import nbd
from admin import Cluster
from rig import CONTROL, verdict

c = Cluster()
c.run("volume", "create", "db", "--size", "4M")
c.run("snapshot", "create", "db@night")


def connect(export):
    handle = nbd.NBD()
    handle.set_export_name(export)
    handle.connect_unix(f"{c.dir}/gateway-0.sock")
    return handle


guest, backup = connect(c.json("volume", "attach", "db", "--holder", "vm")["export"]), connect("db@night")
guest.pwrite(b"a" * 4096, 0)
done = c.attempt("volume", "delete", "db", "--yes", *["--force"] * (not CONTROL))
if done.returncode == 0:
    verdict(False, "the volume was deleted")
try:
    guest.pwrite(b"b" * 4096, 0)
    can_write = True
except nbd.Error:
    can_write = False
verdict(
    not can_write and not re.search("attach|detach", done.stderr),
    f'the command said "{done.stderr.strip()}"; the volume has '
    f"{len(c.json('volume', 'info', 'db')['attachments'])} attachments, and the VM {'can' if can_write else 'cannot'} write",
)
