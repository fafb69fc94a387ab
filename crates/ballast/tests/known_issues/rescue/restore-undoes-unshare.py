#!/usr/bin/python3
"""A restore replays attachments, but not whether their volume is shared. A volume that was made private after the
backup takes a second holder and bare-name writes beside its VM. With the argument `shared`, a volume that was shared
after the backup refuses its second VM. The control makes the backup after the change."""

import sys
import time

import nbd
from rig import IS_CONTROL, Cluster, differing, finish, isolate, within

isolate()
c = Cluster(gateways=2)
is_shared = "shared" in sys.argv
c.do("volume", "create", "db", "--size", "8M")
if not is_shared:
    c.do("volume", "share", "db")
c.do("monitor", "backup", "backup")
c.do("volume", "share" if is_shared else "unshare", "db")
if IS_CONTROL:
    c.do("monitor", "backup", "backup")
exports = [c.do("volume", "attach", "db", "--holder", f"vm{it}").strip() for it in range(1 + is_shared)]
for gateway, export in enumerate(exports):
    c.write(export, 0, b"1" * 4096, gateway)
time.sleep(1)

restored = c.restore("backup")
if restored.returncode:
    finish(False, f"the restore refused: {restored.stderr.strip()}")
c.start(*c.all)
assert c.until_clean(), "the cluster did not come back"
guest = within(20, lambda: c.open(exports[0]))
if not isinstance(guest, nbd.NBD):
    finish(False, f"the first VM is kept waiting: {guest}")
guest.pwrite(b"2" * 8192, 0)
if is_shared:
    outcome = within(30, lambda: c.write(exports[1], 0, b"3" * 4096, 1) or "written")
    finish(outcome != "written", f"the second VM's attachment stands, and its write gave: {outcome}")
other = c.run("volume", "attach", "db", "--holder", "other")
if other.returncode == 0:
    within(15, lambda: c.write(other.stdout.strip(), 0, b"3" * 4096, 1))
within(15, lambda: c.write("db", 4096, b"3" * 4096, 1))
wrong = differing(bytes(guest.pread(8192, 0)), b"2" * 8192)[0]
finish(
    wrong,
    f"a second plain attach {'was refused' if other.returncode else 'succeeded'}, and others overwrote {wrong} of the attached "
    f"VM's 2 blocks",
)
