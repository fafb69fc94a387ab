"""Disks and whole hosts that stop for a moment, all over a fleet, as real ones do."""

import random
import socket
import time
from collections.abc import Callable, Sequence
from typing import TypeVar

Victim = TypeVar("Victim")

# The shortest and the longest, in seconds.
DISK_STALL, HOST_STOP = (0.010, 0.100), (0.010, 0.200)


def order(injector: str, command: str) -> None:
    """Gives a command to the fault injector that listens on this socket."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(injector)
        link.sendall(f"{command}\n".encode())
        answer = link.recv(200)
    if answer != b"ok\n":
        raise RuntimeError(f"{injector}: {answer!r}")


def at_random(
    victims: Sequence[Victim],
    each_second: float,
    seconds: float,
    lengths: tuple[float, float],
    begin: Callable[[Victim], None],
    end: Callable[[Victim], None],
) -> None:
    """For so long, so many of the victims are stopped each second. Every run draws the same ones."""
    dice, due = random.Random(1), time.monotonic()
    last = due + seconds - lengths[1]
    ends: dict[int, float] = {}
    while moments := [*ends.values(), *([due] if due < last else [])]:
        time.sleep(max(min(moments) - time.monotonic(), 0))
        now = time.monotonic()
        for number in [it for it, moment in ends.items() if moment <= now]:
            end(victims[number])
            del ends[number]
        if due <= now and due < last:
            due += dice.expovariate(each_second)
            number = dice.randrange(len(victims))
            begin(victims[number])
            ends[number] = now + dice.uniform(*lengths)


def stall_disks(injectors: list[str], each_second: float, seconds: float) -> None:
    at_random(injectors, each_second, seconds, DISK_STALL, lambda it: order(it, "stall"), lambda it: order(it, "heal"))
