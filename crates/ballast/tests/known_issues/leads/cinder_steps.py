"""Run by cinder-leaves-a-forgotten-host-a-writer.py, under the real Cinder that the project's tests use."""

import os
import subprocess
import uuid

import cloud  # It patches the standard library, so it comes first.
from ballast_cinder import driver

SERVE = """
import sys
for line in sys.stdin:
    try:
        line.strip() and h.pwrite(line.encode(), 0)
        print(h.pread(16, 0).splitlines()[0].decode(), flush=True)
    except nbd.Error:
        print("refused", flush=True)
"""


def host(attachment, gateway):
    export = attachment.connection_info["target_nqn"].removeprefix(driver.NQN_PREFIX)
    process = subprocess.Popen(
        ["/usr/bin/python3", "-m", "nbd", "-u", f"{cloud.PROCESSES[gateway]['nbd']}/{export}", "-c", SERVE],
        stdin=subprocess.PIPE,
        stdout=subprocess.PIPE,
        text=True,
    )

    def write_and_read(word=""):
        print(word, file=process.stdin, flush=True)
        return process.stdout.readline().strip()

    return write_and_read


instance = str(uuid.uuid4())
volume = cloud.create(1, cloud.make_type("tried", multiattach=os.environ["MULTIATTACH"] == "yes"))
forgotten = cloud.attach(volume, cloud.OTHER_NQN, instance)
old = host(forgotten, "gateway-1")
assert old("old") == "old"
volume.finish_detach(forgotten.id)  # As a reset of the volume's state does.
new = host(cloud.attach(cloud.settled(volume), instance=instance), "gateway-0")
assert new("new") == "new"
print("result", old("stale"), new(), len(cloud.hosts(volume)), flush=True)
os._exit(0)
