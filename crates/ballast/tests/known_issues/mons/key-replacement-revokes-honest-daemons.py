#!/usr/bin/python3
"""The signing key is replaced as deploy.md says. During `switch`, the monitors' disks take 20 ms for a write, for 1.5 s,
while the daemons renew. Each daemon asks a second monitor after 200 ms, which counts as a thief's request, so the
credential that it has just been given is revoked. The restart that ends the procedure then shuts it out.
With `pause` the disks are sound, and the leader pauses once for 0.35 s. The control has no fault."""

import datetime
import re
import signal
import sys
import time

from admin import Cluster, together
from rig import CONTROL, verdict

c = Cluster()
disks = [] if "pause" in sys.argv else [c.give_fault_disk(name) for name in c.names("monitor")]
c.terminate(*c.all)
c.start(*c.all)  # They now all look at their credentials at the same moments, 2 s apart.
assert c.until_all_vote()


def step(name):
    done = c.attempt("credential", "replace-authority", name)
    print(f"{name}:", done.returncode, done.stderr.strip())
    return done.returncode == 0 and c.run("credential", "renew", f"{c.dir}/credentials/admin.pem")


def renew():
    done = c.attempt("credential", "renew-daemons")
    print("renew-daemons:", said := (done.stdout + done.stderr).splitlines()[0])
    return said


assert step("begin") and renew().startswith("Renewed") and step("switch")
leader = c.leader()
last = re.findall(r"(\S+)Z .*credential renewed", c.log("monitor-0"))[-1]
turn = datetime.datetime.fromisoformat(last + "+00:00").timestamp()
while turn < time.time() + 1.2:
    turn += 2
time.sleep(turn - 1 - time.time())


def fault():
    time.sleep(max(turn - (0.5 if disks else 0.05) - time.time(), 0))
    if CONTROL:
        pass
    elif disks:
        [disk("slow 0 20 1") for disk in disks]
        time.sleep(1.5)
        [disk("heal") for disk in disks]
    else:
        c.send(leader, signal.SIGSTOP)
        time.sleep(0.35)
        c.send(leader, signal.SIGCONT)


said, _ = together(renew, fault)
time.sleep(2)
accused = sorted({it["subject"] for it in c.json("events") if "twice" in it["detail"]})
health = c.run("status").split(":")[0]
if step("finish"):
    renew()
for name in c.all:
    c.terminate(name)
    c.start(name)
    time.sleep(0.5)
status = c.until(lambda it: it["groups"]["clean"] == it["groups"]["total"], 20) or c.status()
if status:
    outcome = f"{status['groups']['stalled']} of {status['groups']['total']} groups are stalled, and {status['groups']['clean']} clean"
else:
    print(c.log("monitor-1").splitlines()[-1], c.attempt("credential", "issue", "monitor", "monitor-1", "-o", "new.pem").stderr, sep="\n")
    outcome = "the monitors have no quorum"
verdict(
    accused or not status,
    f'`renew-daemons` said "{said}", and `status` "{health}"; {len(accused)} of {len(c.all)} daemons were '
    f"taken for thieves; after the restart {outcome}",
)
