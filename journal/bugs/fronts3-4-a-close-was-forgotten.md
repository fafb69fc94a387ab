# fronts3-4: a reload or an election forgot that a source had closed

**Found by** the third independent check of clients and connectors (fronts3).

**How it showed.** A trim waited at a migration's target, and Cinder's detach of the source was refused, though that had disconnected in good order.

**Cause.** After a reload only a client that had written counted as the source, and an NVMe host writes through its queues but closes through its controller. And only the leader knew of a close.

**Fix.** Any write on the lane since its last loss counts. In format 9 the close is in the monitors' state.

**Test.** `field/a-reload-strands-a-cinder-migration.py`, in both modes, which failed in that check. A source that has not written since the reload still cannot be told from a tool, and its detach is refused with the command to run.
