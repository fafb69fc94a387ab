#!/usr/bin/python3 -B
"""One volume fills the file system beneath three sparse disks. Another volume, which nobody writes, is then read.

control   The first volume stops well short of filling it."""

from rig import CONTROL, DIR, MIB, Cluster, Failed, call, now, play, read, say, sleep, spawn, until


def main():
    shared = DIR / "shared"
    shared.mkdir(), call("mount", "-t", "tmpfs", "-o", "size=300M", "shared", shared)
    for i in range(3):
        (DIR / f"{i}.img").symlink_to(shared / f"{i}.img")
    c = Cluster(size=1024 * MIB)
    quiet, image = c.filled("quiet", 8 * MIB)
    c.ask("volume", "create", "big", "--size", "40M" if CONTROL else "200M")
    writer = spawn("fio", ["fio", "--thread", "--name=fill", "--ioengine=nbd", f"--uri={c.gateways[0].nbd}/big", "--rw=write", "--bs=1M"])
    if not until(lambda: writer.poll() is not None or "is full" in c.ask("status"), 60):
        raise Failed("the writer neither ended nor filled the file system")
    sleep(2)
    began = now()
    if read(quiet, 0, 8 * MIB, 60) == image:
        return False, f"the read was answered in {now() - began:.1f} s"
    say(c.ask("status"))
    writer.kill()
    until(lambda: c.ask("volume", "delete", "big", "--yes"), 40)
    is_right = read(quiet, 0, 8 * MIB, 40) == image
    after = c.ask("status")
    say(after)
    return True, (
        f"a read of another volume had no answer for 60 s; after the deletion it read {'right' if is_right else 'nothing'}"
        + ", and status said that the disks had failed" * ("its disk has failed" in after)
    )


play(main)
