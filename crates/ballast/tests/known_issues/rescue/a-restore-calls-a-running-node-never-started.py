#!/usr/bin/python3
"""A disk is replaced after the backup, and its new node has the old one's name. The restore says that it has no inventory of that
name, though it has. After `--forget-missing`, `status` says for good that the running node has never started, and advises
removing it. The control makes the backup after the replacement."""

import os
import shutil

from rig import BALLAST, IS_CONTROL, MIB, Cluster, finish, isolate

isolate(110)
c = Cluster()
c.config = lambda name: c.all[name]["argv"][-1]
NAME, FILES = "store1-a", os.path.abspath("etc")


def join():
    with open("a.img", "w") as disk:
        disk.truncate(512 * MIB)
    token = c.do("token", "node").split()[-1]
    c.do("join", token, "--disk", "a.img", "--sparse", "--host", "store1", "--address", "127.9.0.1", "--config-dir", FILES)
    c.all[NAME] = {"role": "node", "argv": [BALLAST, "daemon", "node", f"{FILES}/{NAME}.toml"]}
    c.start(NAME)
    assert c.until(lambda it: len(it["nodes"]) == 4) and c.until_clean(), "the node did not join"


join()
c.do("monitor", "backup", "backup")
c.do("node", "drain", NAME, "--wait")
c.stop(NAME)
c.do("node", "remove", NAME)
shutil.rmtree(FILES)
join()
if IS_CONTROL:
    c.do("monitor", "backup", "backup")
print(c.restore("backup").stderr.strip())
restored = c.restore("backup", "--forget-missing")
assert restored.returncode == 0, restored.stderr
c.start(*c.all)
status = c.until_clean()
assert status, "the cluster did not come back"
state = next(it["state"] for it in status["nodes"] if it["name"] == NAME)
finish(NAME in status["unstarted"], f"{NAME} is {state}, and those that have never started are {status['unstarted']}")
