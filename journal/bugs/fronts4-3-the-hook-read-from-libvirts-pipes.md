# fronts4-3: the hook read from libvirt's pipes

**Found by** [the fourth check of the clients](../checks/fronts4.md), under real libvirt. Release 0.3 does not have it: it came with the check of a saved image's time.

**How it showed.** Of about 2,400 restores that ran side by side, 5 got XML with a piece missing. With the hook slowed down, another domain's `virsh save` succeeded and left an image that could not be restored, in 3 runs of 3.

**Cause.** The hook looks for the image among libvirt's descriptors. It saw that one was a file, and opened it later by its number. By then libvirt could have given that number to a pipe, and the hook took 4 KiB out of it.

**Fix.** Each descriptor is held once, with `O_PATH`, which opens nothing. Its kind, its time and its first bytes all come from what is held.

**Test.** `a_descriptor_that_turns_into_a_pipe_is_not_read` swaps the descriptor at that very moment.

The check's script then damaged none of 78 saves, and [a later check](../checks/mends18.md) none of 90.

**Cost.** None.
