#!/usr/bin/python3
"""guards-2. An admin of the old key repeats `credential issue` while the operator puts the file of `switch` on a monitor. The monitor
reads the file once to
check the caller and again to sign, so it can sign with the new key. That credential should not work once the replacement is over.

The moment is short, so the script puts the file of `begin` back and copies again until it is hit, and says how many copies that took.
With `control` the commands run only between the copies.
"""

import os
import re
import shutil
import threading

from deployed import Cluster, meanwhile
from rig import CONTROL, DIR, now, sleep, verdict

cluster = Cluster(nodes=0, gateways=0)
cluster.run("credential", "issue", "admin", "former", "-o", "former.pem")
cluster.replace("begin")
cluster.run("credential", "renew", "former.pem")
old = cluster.key.read_text()
cluster.run("credential", "replace-authority", "switch")
new = cluster.key.read_text()


def certificates(pem):
    return re.findall("-----BEGIN CERTIFICATE-----.*?-----END CERTIFICATE-----", pem, re.S)


gained, is_over = [], threading.Event()
assert cluster.as_holder("former.pem", "token", "list").returncode == 0


def put(text):
    (DIR / "monitor-0/draft").write_text(text)
    os.rename(DIR / "monitor-0/draft", DIR / "monitor-0/authority.pem")


def ask(name):
    if cluster.as_holder("former.pem", "credential", "issue", "admin", name, "-o", f"{name}.pem").returncode == 0:
        # A credential's file names its signer right after its own certificate.
        if certificates((DIR / f"{name}.pem").read_text())[1] == certificates(new)[0]:
            gained.append(shutil.copy(f"{name}.pem", "gained.pem"))


def keep_asking(name):
    while not is_over.is_set() and not gained:
        ask(name)


askers = [] if CONTROL else [meanwhile(lambda it=it: keep_asking(f"spare{it}")) for it in range(4)]
copies, end = 0, now() + (20 if CONTROL else 100)
while not gained and now() < end:
    for text in old, new:
        put(text)
        ask("spare") if CONTROL else sleep(0.02)
    copies += 1
is_over.set()
[it.join() for it in askers]
cluster.hand_out("switch")
assert (renewed := cluster.renew_all()).returncode == 0, renewed.stderr
cluster.replace("finish")
cluster.restart_each()
assert cluster.as_holder("former.pem", "token", "list").returncode != 0, "the old credential itself still works"
works = gained and cluster.as_holder("gained.pem", "credential", "issue", "admin", "another", "-o", "another.pem").returncode == 0
verdict(
    works,
    f"after {copies} copies of the file, "
    + (
        "an admin of the old key has a credential of the new one, which issues further admins after the replacement"
        if works
        else "the old admin has nothing that works"
    ),
)
