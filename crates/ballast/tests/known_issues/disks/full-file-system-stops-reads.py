#!/usr/bin/python3 -B
"""One volume fills the file system beneath three sparse disks. Another volume, which nobody writes, is then read
for half a minute. Once the first has been deleted, `status` must not blame the disks.

control   The first volume stops well short of filling it."""

from rig import CONTROL, DIR, MIB, Cluster, Failed, blank_disks, eventually, now, output_of, read, say, sleep, spawn, verdict


def main():
    shared = DIR / "shared"
    shared.mkdir(), output_of("mount", "-t", "tmpfs", "-o", "size=300M", "shared", shared)
    for i in range(3):
        (DIR / f"{i}.img").symlink_to(shared / f"{i}.img")
    c = Cluster(1, 1, 3, "--monitors", 1, disks=blank_disks(3, 1024 * MIB))
    quiet, image = c.filled("quiet", 8 * MIB)
    c.run("volume", "create", "big", "--size", "40M" if CONTROL else "200M")
    writer = spawn("fio", "fio", "--thread", "--name=fill", "--ioengine=nbd", f"--uri={c.gateways[0].nbd}/big", "--rw=write", "--bs=1M")
    if not eventually(lambda: writer.poll() is not None or "is full" in c.run("status"), 60):
        raise Failed("the writer neither ended nor filled the file system")
    began = now()
    while now() - began < 30:
        sleep(2)
        if read(quiet, 0, 8 * MIB, 60) != image:
            say(c.run("status"))
            return True, "a read of another volume had no answer for 60 s"
    say(c.run("status"))
    writer.kill()
    if not eventually(lambda: c.run("volume", "delete", "big", "--yes"), 60):
        raise Failed("the volume could not be deleted")
    is_right = read(quiet, 0, 8 * MIB, 60) == image and eventually(lambda: "is full" not in c.run("status"), 60)
    say(after := c.run("status"))
    if not is_right or "its disk has failed" in after:
        return True, "after the deletion the disks were still full, or were said to have failed"
    return False, "every read was answered"


verdict(*main())
