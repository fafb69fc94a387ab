#!/usr/bin/python3
"""A migration's target writes a shared volume over TCP, and its writes wait. Newcomers come between them. Once the target is confirmed,
all its writes should end. With `control`, it sends them all before the newcomers come.
"""

import json
import socket

import nbd
from rig import CONTROL, Cluster, Later, block, now, poke, say, verdict

cluster = Cluster(2)
cluster.trust_bare_names()
cluster.run("volume", "create", "data", "--size", "1M", "--shared")
with socket.socket(socket.AF_UNIX) as hook:
    hook.connect(f"{cluster.all['gateway-1']['vhost']}/control")
    hook.sendall(json.dumps({"Begin": [{"volume": "data", "uuid": "vm"}, "Arrive"]}).encode() + b"\n")
    assert "Ok" in json.loads(hook.makefile().readline())
target = nbd.NBD()
target.set_export_name("data")
target.connect_socket(cluster.from_afar(1).detach())
cookies = []


def wait(seconds):
    end = now() + seconds
    while now() < end and target.aio_in_flight():
        target.poll(100)


def send():
    cookies.append(target.aio_pwrite(block("target"), 4096 * (len(cookies) + 1)))
    wait(0.5)


try:
    [send() for _ in range(5 * CONTROL)]
    for number in range(5):
        CONTROL or send()
        if (outcome := Later(lambda: poke(cluster.unix("data"), "newcomer") or "done").wait(30)) != "done":
            verdict(True, f"newcomer {number} was not served: {outcome}")
        say("newcomer", number, "was served")
    cluster.run("volume", "confirm", "data", "--holder", "vm")
    wait(30)
    ended = sum(target.aio_command_completed(it) for it in cookies)
except nbd.Error as error:
    verdict(True, f"the target was cut off: {error.string}")
verdict(ended != 5, f"{ended} of the target's 5 writes have ended")
