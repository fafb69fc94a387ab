#!/usr/bin/python3
"""`volume resize` answers before the gateway that holds the volume has heard. So a client that connects after the command has
returned gets the old size, which NBD keeps for the life of the connection. The control has no other client hold the volume."""

from rig import IS_CONTROL, MIB, Cluster, finish, isolate

isolate(110)
c = Cluster()
c.do("volume", "create", "db", "--size", "8M")
holder = None if IS_CONTROL else c.open("db")

old = 0
for size in range(9 * MIB, 109 * MIB, MIB):
    c.do("volume", "resize", "db", "--size", size)
    client = c.open("db")
    old += client.get_size() != size
    client.shutdown()
    while IS_CONTROL and c.get("volume", "info", "db")["open_on"]:
        pass
finish(old, f"{old} of 100 clients that connected after a resize had returned got the old size")
