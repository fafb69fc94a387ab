"""Plays `bench/fleet` on this machine. Each of its machines is a network namespace on one bridge, with a share of the cores."""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

from clusters import run
from fleet_machine import MONITORS

# In which the volumes are made and opened.
LEAD_SECONDS = 10


def connect(index: int) -> str:
    """Makes a machine's network, and returns its address."""
    name, address = f"m{index}", f"10.9.0.{index + 1}"
    commands = [
        f"netns add {name}",
        f"link add {name} mtu 9000 up master switch type veth peer name eth0 mtu 9000 netns {name}",
        f"-n {name} address add {address}/24 dev eth0",
        f"-n {name} link set eth0 up",
        f"-n {name} link set lo up",
    ]
    for command in commands:
        run("ip", *command.split())
    return address


def play(options: argparse.Namespace) -> None:
    if "OWN_NETWORK" not in os.environ:
        # With process numbers of its own too, nothing that it has started can outlive it.
        isolated = ["unshare", "--net", "--pid", "--fork", "--kill-child", "--mount-proc"]
        with tempfile.TemporaryDirectory(dir="/dev/shm") as scratch:
            sys.exit(subprocess.run([*isolated, "env", f"OWN_NETWORK={scratch}", sys.executable, *sys.argv]).returncode)
    folder, cores = Path(os.environ["OWN_NETWORK"]), sorted(os.sched_getaffinity(0))
    run("mount", "-t", "tmpfs", "tmpfs", "/run")
    run(*"ip link add switch mtu 9000 up type bridge".split())
    addresses = [connect(it) for it in range(MONITORS + options.machines)]
    outputs = [folder / f"output-{it}" for it in range(len(addresses))]
    fleet = [sys.executable, sys.argv[0], "--ballast", options.ballast, "--floor", options.floor]

    def on_each(command: str, *words: Any) -> None:
        def argv(index: int) -> list[Any]:
            # The monitors' machines have the first share between them.
            share = cores[max(index + 1 - MONITORS, 0) % len(cores) :: options.machines + 1]
            inside = ["ip", "netns", "exec", f"m{index}", "taskset", "-c", ",".join(map(str, share))]
            own = ["--index", index, "--work", folder / f"work-{index}", "--output", outputs[index]]
            return [*inside, *fleet, command, folder / "cluster", *own, *(["--address", addresses[index]] * (command == "start")), *words]

        machines = [subprocess.Popen(list(map(str, argv(it)))) for it in range(len(addresses))]
        if any([it.wait() for it in machines]):
            sys.exit(f"`{command}` failed")

    run(*fleet, "init", folder / "cluster", "--monitors", *addresses[:MONITORS], "--total", options.machines * options.nodes)
    on_each("start", "--nodes", options.nodes, "--gateways", options.gateways, "--crew", options.crew)
    on_each("play", "--peers", *addresses, "--at", int(time.time()) + LEAD_SECONDS, "--scenes", *options.scenes, *options.rest)
    sys.exit(subprocess.run(list(map(str, [*fleet, "report", *outputs]))).returncode)
