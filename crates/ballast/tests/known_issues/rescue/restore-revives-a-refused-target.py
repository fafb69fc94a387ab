#!/usr/bin/python3
"""A migration's target that wrote while its source still ran is refused for good. A restore makes it an ordinary
target again, so it takes the volume when the source is detached. The control has no restore."""

import threading
import time

import nbd
from rig import IS_CONTROL, Cluster, finish, isolate, within

isolate()
c = Cluster(gateways=2)
c.do("volume", "create", "db", "--size", "4M")
source_name = c.do("volume", "attach", "db", "--holder", "source").strip()
c.do("monitor", "backup", "backup")
source, is_done = c.open(source_name, 0), threading.Event()
source.pwrite(b"1" * 4096, 0)
target_name = c.do("volume", "attach", "db", "--holder", "target", "--migrating").strip()


def keep_writing():
    for _ in range(3000):
        source.pwrite(b"1" * 4096, 0)
        if is_done.wait(0.01):
            return


(writer := threading.Thread(target=keep_writing, daemon=True)).start()


def write():
    return within(15, lambda: c.write(target_name, 0, b"2" * 4096, 1) or True)


assert isinstance(write(), nbd.Error), "the target was not refused"
is_done.set()
writer.join()
source.shutdown()
time.sleep(1)
if not IS_CONTROL:
    restored = c.restore("backup")
    assert restored.returncode == 0, restored.stderr
    c.start(*c.all)
    assert c.until_clean(), "the cluster did not come back"
states = [it["state"] for it in c.get("volume", "info", "db")["attachments"]]
c.do("volume", "detach", "db", "--holder", "source")
has_landed = write() is True
finish(
    has_landed, f"the attachments were {states}, and the refused target's next write {'overwrote the source' if has_landed else 'failed'}"
)
