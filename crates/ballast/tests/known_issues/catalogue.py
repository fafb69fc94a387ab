"""Gives the monitors a large catalogue, through the admin API."""

import asyncio
import itertools
import re
import ssl

VOLUMES = 60_000
# As long as the names that OpenStack gives.
PREFIX = "volume-00000000-0000-4000-8000-000000"
CONNECTIONS = 200
API_PORT = 7401


def admin_context():
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain("cluster/credentials/admin.pem")
    return context


def fill(cluster, days):
    """Makes the volumes of a whole fleet, and takes a snapshot of each for every day."""
    cluster.run("volume", "create", PREFIX, "--count", VOLUMES, "--size", "1G")
    leader = cluster.host(cluster.leader())

    async def take_all():
        shares = (range(first, VOLUMES, CONNECTIONS) for first in range(CONNECTIONS))
        await asyncio.gather(*(take_snapshots(leader, numbers, days) for numbers in shares))

    asyncio.run(take_all())


async def take_snapshots(host, numbers, days):
    """Speaks HTTP by hand, since Python's client is too slow for so many."""
    reader, writer = await asyncio.open_connection(host, API_PORT, ssl=admin_context())
    headers = "Host: monitor\r\nContent-Type: application/json\r\nContent-Length: 8"
    for day, number in itertools.product(range(days), numbers):
        request = f'POST /v1/snapshots/{PREFIX}-{number}/day-{day} HTTP/1.1\r\n{headers}\r\n\r\n"create"'
        while True:
            writer.write(request.encode())
            head = await reader.readuntil(b"\r\n\r\n")
            await reader.readexactly(int(re.search(rb"(?i)content-length: (\d+)", head)[1]))
            if not head.startswith(b"HTTP/1.1 503"):
                break
    writer.close()


def elections(cluster):
    return sum(cluster.log(monitor).count(" leading term") for monitor in cluster.monitors)
