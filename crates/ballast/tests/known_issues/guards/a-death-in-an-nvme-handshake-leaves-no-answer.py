#!/usr/bin/python3
"""vms-6. A gateway is killed while a host's Connect is on its way. The host should get an answer, since Linux waits a minute for one.

With `control` the gateway is only paused.
"""

import os
import signal
import socket
from contextlib import suppress

from deployed import Cluster
from rig import CONTROL, until, verdict

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.terminate("gateway-0"), cluster.edit("gateway-0", "^lanes = 1", 'lanes = 1\nnvme = "127.0.0.1:4420"'), cluster.start("gateway-0")
assert until(lambda: cluster.peek("vm1"), 60)
host, gateway = socket.create_connection(("127.0.0.1", 4420), timeout=60), cluster.running["gateway-0"]
host.sendall(bytes([0, 0, 128, 0, 128]) + bytes(123))
assert len(host.makefile("rb").read(128)) == 128
# Once the gateway has served another client, it has told its holder of this one.
assert until(lambda: cluster.peek("vm1"), 60)
gateway.send_signal(signal.SIGSTOP), os.waitpid(gateway.pid, os.WUNTRACED)
entry = bytes({0: 0x7F, 1: 0x40, 4: 1, 33: 4, 39: 1, 44: 31}.get(it, 0) for it in range(64))
names = b"".join(it.ljust(256, b"\0") for it in [b"", b"nqn.2014-08.org.nvmexpress.discovery", b"nqn.2027-01.local.test:host", b""])
host.sendall(bytes([4, 0, 72, 72, 72, 4, 0, 0]) + entry + names)
gateway.send_signal(signal.SIGCONT if CONTROL else signal.SIGKILL)
answer = b""
with suppress(ConnectionError):
    answer = host.recv(24)
verdict(not answer, "the host gets " + ("an answer" if answer else "no answer"))
