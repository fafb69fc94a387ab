"""A boot storm, a flattening or a snapshot's deletion raises a bystander's p99 beyond twice its usual value."""

import subprocess

from rig import Cluster, Load, verdict

SECONDS = 3
IMAGE = "256M"
CLONES = 100

cluster = Cluster(1, 1, 6, "--faults")
bystander = cluster.volumes("bystander", 1, "32M")
cluster.volumes("image", 1, IMAGE)
cluster.run("snapshot", "create", "image-0@base")
cluster.run("volume", "clone", "image-0@base", "vm", "--count", CLONES)
scratch = cluster.volumes("scratch", 1, IMAGE)
cluster.run("snapshot", "create", "scratch-0@old")
Load(scratch, IMAGE, 5, "--peak", 8, "--writes", 100, "--sizes", "64K").report()


def p99_beside(disturb):
    load = Load(bystander, "32M", SECONDS, "--rate", 1000)
    disturb()
    return load.report()["p99_ms"]


def boot():
    reads = ["--ioengine=nbd", "--thread", "--rw=read", "--bs=64k", f"--runtime={SECONDS}", "--output=fio.log"]
    jobs = (word for number in range(CLONES) for word in [f"--name={number}", f"--uri={cluster.uri(f'vm-{number}')}"])
    subprocess.run(["fio", *reads, *jobs], check=True)


usual = p99_beside(lambda: None)
disturbances = {
    "a boot storm": boot,
    "a flattening": lambda: cluster.run("volume", "flatten", "vm-0", "--wait"),
    "a deletion": lambda: cluster.run("snapshot", "delete", "scratch-0@old", "--yes"),
}
ratios = {name: p99_beside(disturb) / usual for name, disturb in disturbances.items()}
seen = ", ".join(f"{ratio:.1f}x beside {name}" for name, ratio in ratios.items())
verdict(max(ratios.values()) > 2, f"a p99 of {usual:.1f} ms became {seen}")
