#!/usr/bin/python3
"""The known issue guests-8b. A client writes through a tunnel that ends on loopback, and closes its socket. The tunnel is slow.
A second client then connects and writes, and the first one's write lands on top. With `control` the tunnel is prompt."""

import os
import socket
import sys
import threading
from contextlib import suppress

import nbd
from rig import BLOCK, Cluster, sleep

try:
    c = Cluster(1, 1, 3, "--faults", size="512M")
    c.run("volume", "create", "v", "--size", "16M")
    listener, flowing = socket.create_server(("127.0.0.1", 20809)), threading.Event()

    def pump(source, sink, gate):
        with suppress(OSError):
            while data := source.recv(65536):
                gate and gate.wait(), sink.sendall(data)

    def tunnel():
        near, far = listener.accept()[0], socket.create_connection(("127.0.0.1", int(c.gateways[0].nbd.rsplit(":", 1)[1])))
        threading.Thread(target=pump, args=(far, near, None), daemon=True).start(), pump(near, far, flowing), sleep(5)

    flowing.set(), threading.Thread(target=tunnel, daemon=True).start()
    old = nbd.NBD()
    old.connect_uri("nbd://127.0.0.1:20809/v")
    sys.argv[1:] == ["control"] or flowing.clear()
    old.aio_pwrite(b"O" * BLOCK, 0), sleep(0.3)
    del old
    new = nbd.NBD()
    new.connect_uri(c.gateways[0].nbd + "/v"), new.pwrite(b"N" * BLOCK, 0), flowing.set(), sleep(2)
    seen = bytes(new.pread(BLOCK, 0))
except Exception as failure:
    print("could not set up:", failure, flush=True)
    os._exit(2)
print(f"the new client wrote N, and reads {seen[:4]}", flush=True)
os._exit(seen != b"N" * BLOCK)
