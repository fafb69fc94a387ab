#!/usr/bin/python3 -B
"""A cluster as the first steps make it: `ballast up --dir DIR --sparse`, on ext4. One volume fills that file system.
The runbook's cure is to delete a volume.

    (no argument)   Before the deletion, somebody makes up to 60 empty volumes.
    control         The volume stops well short of filling the file system."""

import json
import os
import shutil

from rig import BALLAST, CONTROL, DIR, MIB, Failed, Process, call, now, play, run, say, sleep, spawn, until

FS = DIR / "fs"
CLUSTER = FS / "cluster"


def order(*words):
    return run(BALLAST, "--cluster", CLUSTER, *words)


def up():
    (CLUSTER / "cluster.json").unlink(missing_ok=True)
    process = spawn("up", [BALLAST, "up", "--dir", CLUSTER, "--sparse", "--nodes", 3, "--never-poll"])
    until(lambda: process.poll() is not None or (CLUSTER / "cluster.json").exists(), 15)
    return process


def main():
    FS.mkdir(), (DIR / "fs.img").touch(), os.truncate(DIR / "fs.img", 400 * MIB)
    call("mkfs.ext4", "-q", DIR / "fs.img"), call("mount", "-o", "loop", DIR / "fs.img", FS)
    (FS / "other").write_bytes(bytes(40 * MIB)), os.sync()
    first = up()
    daemons = [Process(it) for it in json.loads((CLUSTER / "cluster.json").read_text())["processes"]]
    monitors, uri = [it for it in daemons if it.role == "monitor"], next(it.nbd for it in daemons if it.role == "gateway")
    order("volume", "create", "kept", "--size", "4M"), order("volume", "create", "big", "--size", "30M" if CONTROL else "1G")
    call("qemu-io", "-f", "raw", f"{uri}/kept", "-c", "write -P 7 0 4M")
    writer = spawn("fio", ["fio", "--thread", "--name=fill", "--ioengine=nbd", f"--uri={uri}/big", "--rw=write", "--bs=1M"])
    if not until(lambda: writer.poll() is not None or shutil.disk_usage(FS).free < MIB, 30):
        raise Failed("the writer neither ended nor filled the file system")
    sleep(3)
    began, made = now(), 0
    while all(it.alive() for it in monitors) and made < 60:
        made += 1
        order("volume", "create", f"empty{made}", "--size", "1G")
        sleep(0.3)
    took = now() - began
    writer.kill(), sleep(2)
    if until(lambda: order("volume", "delete", "big", "--yes").returncode == 0, 5):
        return False, f"the volume was deleted, after {took:.0f} s and {made} other orders"
    ended = [it.name for it in monitors if not it.alive()]
    say(order("volume", "delete", "big", "--yes").stderr)
    say("`ballast up` is stopped and started again, as that advises")
    first.terminate(), first.wait(20)
    second = up()
    is_cured = order("volume", "delete", "big", "--yes").returncode == 0
    say((DIR / "up.err").read_text()[-400:])
    if not is_cured:
        second.terminate(), second.wait(20), (FS / "other").unlink(), os.sync(), up()
        say(
            "with another program's file removed:",
            order("volume", "delete", "big", "--yes").stdout.strip(),
            run("timeout", 20, "qemu-io", "-f", "raw", f"{uri}/kept", "-c", "read -P 7 0 4M").stdout.strip(),
        )
    return True, (
        f"{len(ended)} of 3 monitors ended by themselves, after {took:.0f} s and {made} orders, so no volume could be deleted"
        f"{' until' if is_cured else ', even after'} a restart"
    )


play(main)
