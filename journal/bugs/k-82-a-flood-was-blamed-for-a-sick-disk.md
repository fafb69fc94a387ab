# k-82: `volume explain` blamed a flood for a disk that was also sick

It was noted when [the command](../volume-explain.md) was written, and broke P132.

**Cause.** A node named whoever had two thirds of its disk's work, whether or not the disk was slow without them. An operator would have limited an innocent volume, and kept the disk.

**Fix.** Since [busy-8](busy-8-a-slow-disk-hides-behind-floods.md), a disk with a standing queue is timed alone. If it then takes over 5 ms plus twice its own best, the node names no crowd, and the time goes to the node.

**Test.** `a_slow_disk_is_named_though_a_neighbour_floods_it`, on real processes.

**What is left.** A disk that has been slow since its node started has no better past, and the flood is still blamed. A gateway's crash still loses up to a minute of its history, and a reboot all of it.
