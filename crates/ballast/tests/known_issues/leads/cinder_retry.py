"""Run by a-retried-cinder-migration-never-writes.py, under the real Cinder that the project's tests use."""

import os
import subprocess
import time
import uuid

import cloud  # It patches the standard library, so it comes first.
from ballast_cinder import driver


def writer(attachment, stays=False):
    export = attachment.connection_info["target_nqn"].removeprefix(driver.NQN_PREFIX)
    uri = f"{cloud.PROCESSES['gateway-0']['nbd']}/{export}"
    steps = f"h.pwrite(b'x' * 4096, 0); {'input()' if stays else 'pass'}; h.shutdown()"
    return subprocess.Popen(["/usr/bin/python3", "-m", "nbd", "-u", uri, "-c", steps], stdin=subprocess.PIPE)


instance, volume = str(uuid.uuid4()), cloud.create(1, cloud.make_type("tried", multiattach=False))
source = cloud.attach(volume, "nqn.2027-01.test:source-0", instance)
old = writer(source, stays=True)
time.sleep(2)
failed = cloud.attach(volume, "nqn.2027-01.test:target-1", instance)
if os.environ["ROLLS_BACK"] == "yes":
    cloud.detach(volume, failed)
try:
    target = cloud.attach(volume, "nqn.2027-01.test:target-2", instance)
except Exception:
    print("result refused", flush=True)
    os._exit(0)
guest = writer(target)
time.sleep(1)
old.communicate(b"\n")
cloud.detach(volume, source)
deadline = time.monotonic() + 15
while guest.poll() is None and time.monotonic() < deadline:
    time.sleep(0.1)
print([(it["holder"], it["state"]) for it in cloud.info(volume)["attachments"]])
print("result", {None: "waits", 0: "done"}.get(guest.poll(), "failed"), flush=True)
guest.kill()
os._exit(0)
