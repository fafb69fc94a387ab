#!/usr/bin/python3
"""A domain's gateway is stopped for ten seconds. Meanwhile qemu-io writes to the volume's bare name through another gateway.

An attached volume's bare name should only be readable, and the guest should go on afterwards. With `control`, qemu-io only reads.
"""

import signal

from rig import CONTROL, Cluster, Later, call, say, sleep, verdict, words_of
from virt import VHOST, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "64M")
(host,) = hypervisors(cluster, 1)
guest = host.boot(VHOST)
guest.run(write("guest"))
cluster.stop("gateway-0", signal.SIGTERM)
before = cluster.attachments("vm1")
tool = Later(lambda: call("qemu-io", "-f", "raw", "-c", "read 0 4k" if CONTROL else "write -P 88 0 4k", cluster.uri("vm1", 1)))
sleep(10)
cluster.start("gateway-0")
say("attachments before:", before, "qemu-io:", words_of(tool.wait())[:60])
after = cluster.attachments("vm1")
read = guest.attempt("dd if=/dev/vda bs=4k count=1 iflag=direct status=none | head -c 5", 30)
verdict(
    after != before or read != ("guest", 0),
    f"the attachments are now {after}, and the guest's next read {f'gave {read[0]}' if read else 'had not ended after 30 s'}",
)
