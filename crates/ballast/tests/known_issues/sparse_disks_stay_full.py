"""Once sparse disks have filled their file system, deleting the volume that filled it frees nothing."""

import os
import subprocess

from rig import Cluster, until, verdict

subprocess.run("mkdir pool; mount -t tmpfs -o size=600M none pool; cd pool; truncate -s 4G 0 1 2", shell=True, check=True)
cluster = Cluster(*(f"--disk=pool/{number}" for number in range(3)))


def free_mib():
    return os.statvfs("pool").f_bavail >> 8


cluster.run("volume", "create", "hog", "--size", "1G")
job = ["--name=hog", "--thread", "--ioengine=nbd", f"--uri={cluster.uri('hog')}", "--rw=write", "--bs=64k", "--iodepth=8"]
subprocess.Popen(["fio", *job], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
assert until(lambda: free_mib() == 0 and cluster.status()["groups"]["clean"] == 0, 90)
# The volume stays open while its writes wait, so its gateway has to go first.
cluster.stop(cluster.gateways[0])
cluster.start(cluster.gateways[0])
assert until(lambda: cluster.attempt("volume", "delete", "hog", "--yes").returncode == 0, 60)
verdict(not until(lambda: free_mib() > 100, 45), f"45 s after the deletion, {free_mib()} MiB are free")
