#!/usr/bin/python3
"""A volume is made after the monitors' backup, and qemu-io has it open. The backup is restored, and a new volume is given that name,
and written.
Then the old client reconnects, through another gateway than the new volume's writer.

It should be kept out. With `control`, the first volume is in the backup, and is deleted after the restore.
"""

import signal

from rig import CONTROL, Cluster, patiently, peek, poke, say, sleep, spawn, until, verdict, words_of

cluster = Cluster(2)
CONTROL or cluster.run("monitor", "backup", "backup")
cluster.run("volume", "create", "vm1", "--size", "1M")
CONTROL and cluster.run("monitor", "backup", "backup")
options = f"driver=nbd,server.type=unix,server.path={cluster.all['gateway-0']['nbd_socket']},export=vm1,reconnect-delay=10"
old = spawn("old", "qemu-io", "--image-opts", options, "-c", "write -P 79 0 4k", "-c", "sleep 3000", "-c", "write -P 88 0 4k")
assert until(lambda: cluster.json("volume", "info", "vm1")["open_on"], 10)
sleep(1)
old.send_signal(signal.SIGSTOP)
restored = cluster.restore("backup")
say(words_of(restored))
if restored.returncode:
    verdict(False, "the restore was refused")
cluster.start(*cluster.all)
assert until(cluster.is_clean, 60)
cluster.attempt("volume", "delete", "vm1", "--yes")
if (made := cluster.attempt("volume", "create", "vm1", "--size", "1M")).returncode:
    verdict(False, "the name was refused: " + words_of(made))
try:
    patiently(lambda: poke(cluster.uri("vm1", 1), "new"))
except Exception as error:
    verdict(False, f"the name is barred: {error}")
sleep(1)
old.send_signal(signal.SIGCONT), old.wait(60)
found = patiently(lambda: peek(cluster.uri(cluster.run("volume", "attach", "vm1", "--holder", "check", "--force"), 1)))[:8]
verdict(found != "new", f"the new volume's owner wrote 'new', and it holds {found!r}")
