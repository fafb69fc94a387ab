# vhost3-1: four idle front ends kept every other from their socket

**How it showed.** The reproducer of [guests-5b](guests-4-faults-in-guest-memory.md) printed nothing in 240 s. The gateway was alive and idle, but had not accepted the script's latest connection, and never would.
Four paused VMs that had reconnected to one snapshot's socket would have kept a fifth from starting in the same way. Other volumes were not affected.

**Cause.** At most four of a socket's connections may wait in the lobby for its volume. Since [vms-9](vms-9-a-source-repeated-its-writes.md), a connection also stays there until its front end asks for the size or starts a ring. It kept its place meanwhile, with no limit.

**Fix.** A connection gives up its place when the volume first opens for it. From then on it is bounded as a seated guest is, by its lane's places and its volume's share of descriptors.

**Test.** `front_ends_that_stop_after_their_handshake_keep_no_other_from_their_socket`, which was seen to fail without the fix.

**Afterwards** the reproducer ended in 3 s: the gateway refused all but 11 regions, and served three other volumes.

**Cost.** None.

**Attacked.** With the gateway limited to 2,400 descriptors, 1,400 front ends connected to one socket and said nothing. Those beyond the volume's share were refused, the gateway held 62 descriptors, and NBD clients were still greeted.
