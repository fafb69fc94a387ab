"""If $NEWER is set, the hypervisors of virt.py run the libvirt and QEMU that are unpacked there.

To make that folder, `dpkg --extract` into it the packages that this would install:
    apt-get --simulate -t bookworm-backports --no-install-recommends install qemu-system-x86 libvirt-daemon libvirt-clients
Leave out systemd's and udev's. Only the script's own mount namespace sees them.
"""

import os
import subprocess

from virt import DIR

NEWER = os.environ.get("NEWER")
if NEWER:
    subprocess.run(["mount", "-t", "overlay", "-o", f"ro,lowerdir={NEWER}/usr:/usr", "newer", "/usr"], check=True)
    drivers = "/usr/lib/x86_64-linux-gnu/libvirt"
    subprocess.run(["mount", "--bind", NEWER + drivers, drivers], check=True)
    wrapper = (DIR / "qemu").read_text().rpartition("QEMU_MODULE_DIR=")[0]
    (DIR / "qemu").write_text(wrapper + 'exec /usr/bin/qemu-system-x86_64 "$@"\n')
