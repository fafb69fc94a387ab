#!/usr/bin/python3
"""While every node is down, a rollback and a deletion are confirmed. Then the monitors are lost, and an earlier backup is restored.
With `rewind` there is no restore: the monitors' disks all go back to before the orders.

The orders should be refused, or last, or the monitors should say that they are outdated. With `control`, the nodes are up while they
are given.
"""

import shutil
import signal
import sys

from rig import CONTROL, Cluster, forget_markers, patiently, peek, poke, say, sleep, until, verdict, words_of

cluster = Cluster(1)
cluster.run("volume", "create", "db", "gone", "--size", "4M")
poke(cluster.uri("db"), "good")
cluster.run("snapshot", "create", "db@good")
poke(cluster.uri("db"), "spoilt")
sleep(1.5)
cluster.run("monitor", "backup", "backup")
[cluster.send(it, signal.SIGSTOP) for it in cluster.monitors], sleep(0.05)
[shutil.copytree(cluster.all[it]["state"], it) for it in cluster.monitors]
[cluster.send(it, signal.SIGCONT) for it in cluster.monitors]
if not CONTROL:
    cluster.stop(*cluster.nodes), sleep(3)
rolled, deleted = cluster.attempt("snapshot", "rollback", "db@good", "--yes"), cluster.attempt("volume", "delete", "gone", "--yes")
say(words_of(rolled), "|", words_of(deleted))
sleep(2)
if "rewind" in sys.argv:
    cluster.stop(*cluster.all), forget_markers()
    [(shutil.rmtree(cluster.all[it]["state"]), shutil.copytree(it, cluster.all[it]["state"])) for it in cluster.monitors]
elif (restored := cluster.restore("backup")).returncode:
    verdict(False, "the restore was refused: " + words_of(restored))
cluster.start(*cluster.all)


def is_outdated():
    return "older than" in cluster.attempt("status").stderr


assert until(lambda: cluster.is_clean() or is_outdated(), 60)
sleep(3)
if is_outdated():
    verdict(False, "the monitors say that they are outdated")
cluster.run("volume", "forget-guests", "db")
found, is_back = patiently(lambda: peek(cluster.uri("db"))), "gone" in [it["name"] for it in cluster.json("volume", "list")]
verdict(
    rolled.returncode == 0 and found != "good" or deleted.returncode == 0 and is_back,
    f"the rollback exited {rolled.returncode}, and the volume holds {found!r}; the deletion exited {deleted.returncode}, and that "
    f"volume is {'back' if is_back else 'gone'}",
)
