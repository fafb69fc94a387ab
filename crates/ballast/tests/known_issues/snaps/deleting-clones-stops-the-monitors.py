#!/usr/bin/python3 -B
"""Deleting a few clones of one much-cloned volume stops all three monitors.

The clones are made as the Cinder driver makes them: a snapshot, a clone of it, and the snapshot deleted.
Some are then deleted at once. With `control`, the same number of clones is made from one snapshot.
Other arguments: the number of clones, and how many to delete."""

import http.client
import sys
import threading
import time

from rig import CONTROL, Api, Cluster, finish, isolate, wait_for

CLONES, DELETED = [int(it) for it in sys.argv[1:] if it.isdigit()] or [10000, 100]
cluster = Cluster(f"{isolate(178)}/c", nodes=4)
cluster.do("volume", "create", "image", "other", "--size", "16M")
cluster.write("image", 0, b"boot" * 1024)
failures = []


def make(first):
    api = Api(cluster)
    try:
        for number in range(first, CLONES, 8):
            api(f"snapshots/image/for-{number}", "create")
            api(f"snapshots/image/for-{number}", {"clone": [f"vm-{number}"]})
            api(f"snapshots/image/for-{number}", "delete")
    except AssertionError as error:
        failures.append(error)


if CONTROL:
    cluster.do("snapshot", "create", "image@base")
    cluster.do("volume", "clone", "image@base", "vm", "--count", CLONES)
else:
    makers = [threading.Thread(target=make, args=(it,)) for it in range(8)]
    [it.start() for it in makers], [it.join() for it in makers]
    if failures and failures[0].args[0][1] == 409:
        finish(0, f"the monitors refused to make so many: {failures[0]}")
    assert not failures, failures[0]
guest = cluster.open("other")
guest.pwrite(b"a" * 4096, 0)
primary = cluster.get("volume", "locate", "other", 0)["acting"][0]
print(f"{CLONES} clones are made; deleting {DELETED} of them")


def delete(api, number):
    try:
        api(f"volumes/vm-{number}", "delete")
    except (AssertionError, OSError, http.client.HTTPException):
        pass  # An order that times out may still be carried out.


links = [Api(cluster) for _ in range(DELETED)]
[api("settings") for api in links]
began = time.monotonic()
[threading.Thread(target=delete, args=(api, 7 * at), daemon=True).start() for at, api in enumerate(links)]
time.sleep(2)
cluster.kill(primary)
killed, waited, said = time.monotonic(), [], set()
threading.Thread(target=lambda: (guest.pwrite(b"b" * 4096, 0), waited.append(time.monotonic() - killed)), daemon=True).start()
while (status := cluster.run("status")).returncode and time.monotonic() - began < 45:
    said.add(status.stderr.strip().splitlines()[0][:40])
silence = time.monotonic() - began - 2
wait_for(lambda: waited, 5)
wait = waited[0] if waited else time.monotonic() - killed
finish(
    max(silence, wait) >= 15,
    f"`status` got no answer for {silence:.0f} s{' and more' * bool(status.returncode)} {sorted(said)}, and "
    f"another volume's write waited {wait:.1f} s{' and more' * (not waited)} for one dead node",
)
