"""Guests that all want their disks at once. Each opens its volume, reads a block, and stays connected."""

import asyncio
import multiprocessing
import signal
import struct
import time
import urllib.parse
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from dataclasses import dataclass, field
from multiprocessing.connection import Connection

from meters import spread

# One process may not have a connection to every volume.
PROCESSES = 10
RETRY_SECONDS = 0.5
# The volumes of each gateway, by its URI.
Wanted = dict[str, list[str]]


@dataclass
class Arrivals:
    """When each guest had read its block, by the monotonic clock, and how often a gateway hung up on one instead."""

    served: list[float] = field(default_factory=list)
    refusals: int = 0
    missing: int = 0

    def describe(self, began: float) -> str:
        return f"{len(self.served)} read after {spread(it - began for it in self.served)} s, {self.refusals} refused, {self.missing} never"


async def read_a_block(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, volume: bytes) -> bool:
    await reader.readexactly(18)
    # The client's flags, and NBD_OPT_EXPORT_NAME, which is refused by hanging up.
    writer.write(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, len(volume)) + volume)
    await reader.readexactly(10)
    writer.write(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, 4096))
    return (await reader.readexactly(16))[4:8] == bytes(4) and bool(await reader.readexactly(4096))


async def arrive(wanted: Wanted, patience: float, pipe: Connection) -> None:
    arrivals, connections = Arrivals(), []

    async def guest(address: urllib.parse.SplitResult, volume: str, is_listening: asyncio.Event) -> None:
        while True:
            with suppress(ConnectionRefusedError):
                reader, writer = await asyncio.open_connection(address.hostname, address.port)
                is_listening.set()
                with suppress(asyncio.IncompleteReadError, ConnectionError):
                    if await read_a_block(reader, writer, volume.encode()):
                        connections.append(writer)
                        return arrivals.served.append(time.monotonic())
                writer.close()
                arrivals.refusals += 1
            await asyncio.sleep(RETRY_SECONDS)

    async def hypervisor(uri: str, volumes: list[str]) -> None:
        """Only one guest knocks at a port that is shut, since 60,000 would take several cores."""
        address, is_listening = urllib.parse.urlsplit(uri), asyncio.Event()
        first = asyncio.create_task(guest(address, volumes[0], is_listening))
        await is_listening.wait()
        await asyncio.gather(first, *(guest(address, it, is_listening) for it in volumes[1:]))

    await asyncio.wait([asyncio.create_task(hypervisor(*it)) for it in wanted.items()], timeout=patience)
    arrivals.missing = sum(map(len, wanted.values())) - len(arrivals.served)
    pipe.send(arrivals)
    signal.pause()


def run_guests(wanted: Wanted, patience: float, pipe: Connection) -> None:
    asyncio.run(arrive(wanted, patience, pipe))


@contextmanager
def guests(wanted: Wanted, patience: float) -> Iterator[Arrivals]:
    """Returns once all have been served, or the patience is spent. They stay connected meanwhile."""
    shares, processes, pipes = [dict(list(wanted.items())[it::PROCESSES]) for it in range(PROCESSES)], [], []
    for share in filter(None, shares):
        ours, theirs = multiprocessing.Pipe()
        processes.append(multiprocessing.get_context("fork").Process(target=run_guests, args=(share, patience, theirs), daemon=True))
        processes[-1].start()
        theirs.close()
        pipes.append(ours)
    parts: list[Arrivals] = [pipe.recv() for pipe in pipes]
    yield Arrivals([moment for it in parts for moment in it.served], sum(it.refusals for it in parts), sum(it.missing for it in parts))
    for process in processes:
        process.kill()
        process.join()
