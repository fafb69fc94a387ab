#!/usr/bin/python3
"""k-67. A gateway is given an NBD port on loopback, as `up` gives each. A user in no group of Ballast's should not read a volume there.

With `control` that user tries the gateway's Unix socket.
"""

from rig import CONTROL, DIR, Cluster, call, until, verdict

cluster = Cluster()
cluster.make_volume("vm1", "tenant")
cluster.stop("gateway-0"), cluster.edit("gateway-0", "^lanes = 1", 'lanes = 1\nnbd = "127.0.0.1:10809"'), cluster.start("gateway-0")
assert until(lambda: cluster.peek("vm1"), 60)
uri = f"nbd+unix:///vm1?socket={DIR}/gateway-0/nbd.sock" if CONTROL else "nbd://127.0.0.1/vm1"
read = call("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "qemu-io", "-r", "-f", "raw", uri, "-c", "read -v 0 512")
verdict(has_read := "tenant" in read.stdout, "user 65534 reads " + ("a tenant's volume" if has_read else "nothing"))
