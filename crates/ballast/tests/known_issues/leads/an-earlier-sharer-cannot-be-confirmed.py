#!/usr/bin/python3
"""A domain with only a shared volume is started a second time, paused, on a host whose gateway then dies. The operator destroys
that instance, and confirms the first as `status` advises.

The first should write again. With `control`, the gateway lives.
"""

from rig import CONTROL, Cluster, verdict, words_of
from virt import VHOST, disk, hypervisors, write

cluster = Cluster(2)
cluster.run("volume", "create", "vm1", "--size", "8M", "--shared")
first, second = hypervisors(cluster, 2)
guest = first.boot(disk(VHOST, "vm1"))
guest.run(write("before"))
second.create(disk(VHOST, "vm1")).check_returncode()
CONTROL or cluster.stop("gateway-1")
second.run("destroy vm1")
said = words_of(cluster.attempt("volume", "confirm", "vm1", "--holder", first.run("domuuid vm1")))
answer = guest.attempt(write("after"), 15)
verdict(answer != ("", 0), f"the confirmation said {said!r}, and the write {f'ended with {answer[1]}' if answer else 'waits'}")
