"""Disks that stop for a moment, all over a fleet, as real ones do."""

import random
import socket
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager

# In seconds.
SHORTEST, LONGEST = 0.010, 0.100


def order(injector: str, command: str) -> None:
    """Gives a command to the fault injector that listens on this socket."""
    with socket.socket(socket.AF_UNIX) as link:
        link.connect(injector)
        link.sendall(f"{command}\n".encode())
        answer = link.recv(200)
    if answer != b"ok\n":
        raise RuntimeError(f"{injector}: {answer!r}")


def stall_at_random(injectors: list[str], each_second: float, is_over: threading.Event) -> None:
    dice, due = random.Random(1), time.monotonic()
    ends: dict[str, float] = {}
    while ends or not is_over.is_set():
        time.sleep(max(min([due, *ends.values()]) - time.monotonic(), 0))
        now = time.monotonic()
        for injector in [it for it, end in ends.items() if end <= now]:
            order(injector, "heal")
            del ends[injector]
        if now >= due:
            due += dice.expovariate(each_second)
            if not is_over.is_set():
                injector = dice.choice(injectors)
                order(injector, "stall")
                ends[injector] = now + dice.uniform(SHORTEST, LONGEST)


@contextmanager
def stalling(injectors: list[str], each_second: float) -> Iterator[None]:
    """Meanwhile so many of these disks stall each second."""
    is_over = threading.Event()
    with ThreadPoolExecutor(1) as pool:
        work = pool.submit(stall_at_random, injectors, each_second, is_over)
        try:
            yield
        finally:
            is_over.set()
            work.result()
