#!/usr/bin/python3
"""core5-4. At half of the peak on weak disks, a snapshot of another volume is deleted, all of which has been overwritten.
Its merge should keep the bystanders' p99 within twice its baseline. The control deletes nothing."""

from rig import CONTROL, GIB, MIB, output_of
from tenants import Tenants, busy, play


def run(c):
    def fill():
        output_of("fio", "--name=fill", "--ioengine=nbd", f"--uri={c.gateways[0].nbd}/other", "--rw=write", "--bs=256k", "--iodepth=4")

    c.speed(0, 0, 0)
    tenants = Tenants(c, 12, 32 * MIB)
    c.run("volume", "create", "other", "--size", "128M")
    fill(), c.run("snapshot", "create", "other@old"), fill()
    c.speed(100, 500, 2)
    busy(c, tenants, 0.5)
    before = c.follow(tenants, 15)
    if not CONTROL:
        c.run("snapshot", "delete", "other@old", "--yes")
    during = c.follow(tenants, 15)
    ratio = during["p99"] / before["p99"]
    return ratio > 2, f"p99 was {before['p99']} ms before and {during['p99']} ms afterwards, which is {ratio:.1f} times the baseline."


play(run, nodes=6, size=GIB)
