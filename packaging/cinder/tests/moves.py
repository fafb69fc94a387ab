"""An instance moves between hosts, or is cut off, and the host that it has left never writes again. See cloud.py.

The guest is one host, on the first gateway. The other is played by an NBD client of the second gateway.
"""

import cloud  # noqa: F401 It patches the standard library, so it comes first.

# isort: split

import os
import shutil
import signal
import subprocess
import sys
import threading
import time
import uuid
from pathlib import Path
from unittest import mock

from ballast_cinder import client, driver
from cloud import (
    ADMIN,
    API,
    CLUSTER,
    GIB,
    GUEST_NQN,
    OTHER_NQN,
    PROCESSES,
    attach,
    ballast,
    brick,
    create,
    delete,
    detach,
    guest,
    hosts,
    info,
    make_type,
    manager,
    settled,
    until,
    write,
)
from oslo_config import cfg

INSTANCE = str(uuid.uuid4())
CONNECTOR = {"nqn": GUEST_NQN, "host": "guest"}
SERVE = """
import sys
for line in sys.stdin:
    try:
        if line.strip():
            h.pwrite(line.encode(), 0)
        print(h.pread(16, 0).splitlines()[0].decode(), flush=True)
    except nbd.Error:
        print("refused", flush=True)
"""


def export_of(attachment):
    return attachment.connection_info["target_nqn"].removeprefix(driver.NQN_PREFIX)


class Client:
    """One NBD connection."""

    def __init__(self, export, gateway="gateway-1"):
        command = ["/usr/bin/python3", "-m", "nbd", "-u", f"{PROCESSES[gateway]['nbd']}/{export}", "-c", SERVE]
        self.process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def read(self, after_writing=""):
        self.send(after_writing)
        return self.answer()

    def send(self, word):
        print(word, file=self.process.stdin, flush=True)

    def answer(self):
        return self.process.stdout.readline().strip()

    def close(self):
        self.process.stdin.close()
        self.process.wait()


def pause(gateway):
    """Its threads run on for a moment after the signal has been sent."""
    pid = PROCESSES[gateway]["pid"]
    os.kill(pid, signal.SIGSTOP)
    until(lambda: all("State:\tT" in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/status")))


def assert_guest_reads(word, device="/dev/nvme0n1"):
    guest(f"dd if={device} bs=4k count=1 iflag=direct | head -n 1 | grep -x {word}")


def migrate_away(volume, source):
    """Nova connects the target before the guest moves, and disconnects the source afterwards."""
    target = attach(volume, OTHER_NQN, INSTANCE)
    other = Client(export_of(target))
    write("before")
    assert other.read() == "before" and not info(volume)["shared"]
    other.send("moved")
    assert_guest_reads("before")
    brick("disconnect", source, "None")
    guest("[ ! -e /dev/nvme0n1 ]")
    detach(volume, source)
    assert other.answer() == "moved"
    assert hosts(volume) == [OTHER_NQN] and other.read() == "moved"
    return target, other


def force_off_revert_and_attach_again(volume, attachment, snapshot):
    """Linux 6.1 keeps the old controller's write, and goes on trying to connect."""
    guest("echo 1 >/sys/class/nvme/nvme0/reconnect_delay")
    API.terminate_connection(ADMIN, volume, CONNECTOR, force=True)
    API.detach(ADMIN, volume, attachment.id)
    guest("until grep connecting /sys/class/nvme/nvme0/state; do sleep 0.1; done")
    guest("(yes stale | dd of=/dev/nvme0n1 bs=4k count=1 iflag=fullblock oflag=direct; touch /ended) &")
    API.revert_to_snapshot(ADMIN, settled(volume), snapshot)
    again = attach(settled(volume), instance=INSTANCE)
    brick("connect", again, "/dev/nvme1n1")
    guest("sleep 5; grep connecting /sys/class/nvme/nvme0/state && [ ! -e /ended ]")
    assert_guest_reads("kept", "/dev/nvme1n1")
    write("new", device="/dev/nvme1n1")
    guest("! dmesg | grep -i 'I/O error'")
    guest("/sbin/nvme disconnect -d nvme0 && until rm /ended; do sleep 0.1; done; dmesg -c >/dev/null")
    assert_guest_reads("new", "/dev/nvme1n1")
    brick("disconnect", again, "None")
    detach(volume, again)


def attach_as_the_last_release_did(volume):
    with mock.patch.object(manager.driver, "_attach", return_value=volume.name):
        ballast("nvme", "allow", volume.name, GUEST_NQN)
        return attach(volume, instance=INSTANCE)


print("A repeated call", file=sys.stderr)
volume = create(1, make_type("single", multiattach=False))
source = attach(volume, instance=INSTANCE)
brick("connect", source, "/dev/nvme0n1")
write("kept")
snapshot = settled(API.create_snapshot_force(ADMIN, volume, "test", ""))
repeated = manager.driver.initialize_connection(volume, CONNECTOR)
assert repeated["data"]["target_nqn"] == source.connection_info["target_nqn"]

print("Growth, while the host's gateway is paused", file=sys.stderr)
pause("gateway-0")
growth = threading.Thread(target=manager.driver.extend_volume, args=(volume, 2))
growth.start()
until(lambda: info(volume)["size"] == 2 * GIB)
time.sleep(0.5)
has_waited = growth.is_alive()
os.kill(PROCESSES["gateway-0"]["pid"], signal.SIGCONT)
growth.join()
assert has_waited
brick("extend", source, 2 * GIB)

print("A live migration that is given up", file=sys.stderr)
target = attach(volume, OTHER_NQN, INSTANCE)
other = Client(export_of(target))
assert other.read() == "kept"
detach(volume, target)
assert other.read(after_writing="late") == "refused"
write("stayed")

print("One that succeeds, and one back", file=sys.stderr)
away, other = migrate_away(volume, source)
back = attach(volume, instance=INSTANCE)
assert export_of(back) != export_of(source)
brick("connect", back, "/dev/nvme0n1")
assert other.read(after_writing="last") == "last"
assert_guest_reads("last")
guest("(yes back | dd of=/dev/nvme0n1 bs=4k count=1 iflag=fullblock oflag=direct; echo $? >/wrote) &")
guest("until cat /sys/block/nvme*/inflight | grep -q ' 1$'; do sleep 0.1; done; sleep 1; [ ! -e /wrote ]")
assert other.read() == "last"
detach(volume, away)
guest("until [ -s /wrote ]; do sleep 0.1; done; grep -x 0 /wrote")
assert other.read(after_writing="late") == "refused"
assert_guest_reads("back")

print("An evacuation from a host that is only paused", file=sys.stderr)
away, other = migrate_away(volume, back)
pause("gateway-1")
print("late", file=other.process.stdin, flush=True)
rebuilt = API.attachment_create(ADMIN, volume, INSTANCE)
detach(volume, away)
rebuilt = API.attachment_update(ADMIN, rebuilt, CONNECTOR)
brick("connect", rebuilt, "/dev/nvme0n1")
write("rebuilt")
os.kill(PROCESSES["gateway-1"]["pid"], signal.SIGCONT)
assert (answer := other.read()) == "refused", answer
assert_guest_reads("rebuilt")

print("A forced detach, a revert and a new attachment to the same host", file=sys.stderr)
rebuilt.refresh()
volume.refresh()
force_off_revert_and_attach_again(volume, rebuilt, snapshot)

print("A host that Cinder has forgotten, as after a reset of the volume's state", file=sys.stderr)
forgotten = attach(volume, OTHER_NQN)
other = Client(export_of(forgotten))
assert other.read() == "new"
volume.finish_detach(forgotten.id)
successor = attach(settled(volume))
assert hosts(volume) == [GUEST_NQN] and other.read(after_writing="late") == "refused"
detach(volume, successor)

print("A host that was attached before the upgrade", file=sys.stderr)
old = attach_as_the_last_release_did(volume)
brick("connect", old, "/dev/nvme0n1")
assert manager.driver.initialize_connection(volume, CONNECTOR)["data"]["target_nqn"].endswith(volume.name)
away, other = migrate_away(volume, old)
other.close()
detach(volume, away)
ballast("volume", "forget-guests", volume.name)
old = attach_as_the_last_release_did(volume)
brick("connect", old, "/dev/nvme0n1")
force_off_revert_and_attach_again(volume, old, snapshot)

print("Deletion, with a host forgotten", file=sys.stderr)
volume.finish_detach(attach(volume, OTHER_NQN).id)
delete(settled(volume))
assert ballast("volume", "list") == []

print("The driver's settings", file=sys.stderr)
shutil.copytree(Path(CLUSTER, "credentials"), "marked/credentials")
Path("marked/client.toml").write_text(Path(CLUSTER, "client.toml").read_text(), "utf-8-sig")
assert client.Client("marked", "credentials/admin.pem").get("volumes") == []
try:
    cfg.CONF.set_override("ballast_gateway_address", "localhost", "backend_defaults")
except ValueError:
    os._exit(0)
sys.exit("os-brick cannot connect to a gateway by its name")
