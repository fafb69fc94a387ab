#!/usr/bin/python3
"""A volume is renamed and attached after the backup. The restore revives the attachment and says to rename the volume
again, which the attachment forbids. So the VM's export can never work again. The control renames before the backup."""

import time

import nbd
from rig import IS_CONTROL, Cluster, finish, isolate, within

isolate()
c = Cluster()
c.do("volume", "create", "staging", "--size", "4M")
c.do("monitor", "backup", "backup")
c.do("volume", "rename", "staging", "db")
if IS_CONTROL:
    c.do("monitor", "backup", "backup")
export = c.do("volume", "attach", "db", "--holder", "vm").strip()
c.write(export, 0, b"1" * 4096)
time.sleep(1)
restored = c.restore("backup")
if restored.returncode:
    finish(False, f"the restore refused: {restored.stderr.strip()}")
c.start(*c.all)
assert c.until_clean(), "the cluster did not come back"
said = [c.run("volume", "rename", it["name"], "db").stderr.strip() for it in c.get("volume", "list") if it["name"] != "db"]
opens = isinstance(within(20, lambda: c.open(export)), nbd.NBD)
finish(not opens, f"the VM's export {'opens' if opens else 'does not open'}; the renaming said {said}")
