# quorum-4, quorum-6 and the second half of quorum-R: replacing monitors, and the wall clock

**How it showed.** `monitor remove` answered before Raft had let the monitor go, so revoking or stopping it at once could end the quorum (quorum-4).
A daemon that was paused while all its monitors were replaced never found the new ones (quorum-6). A monitor went on dating events and tokens by
the wall clock as it had been at its start (quorum-R).

**Cause.** The order changed only the state, and the voters followed later. Only monitors read their file again, and a daemon with a map asked only
the monitors in it. The wall clock was read once.

**Fix.**

- The answer to a removal waits until Raft's members have changed, and a later entry is committed. That entry proves the change to a majority, even
  if they restart.
- Nodes and gateways follow `[monitors]` in their files. After 5 s with no leader they ask those too.
- The daemon gives the monitor the wall clock at every turn.

**Tests.** `a_removed_monitor_can_be_stopped_as_soon_as_the_order_is_answered` and `events_are_dated_by_the_wall_clock_as_it_is_now` in the monitor's
`quorum` tests, and one in `wire/src/map_feed.rs`. Each failed with its part of the fix taken out.

**Reproducers.** `remove-then-revoke.py lone`: orders work after every try. `away-while-monitors-change.py`: the node is back, and a volume opens.

**Cost.** A removal takes a few more trips through Raft. Each node and gateway has one more thread, which reads its file once a second.

**Attacked.** Revoking a monitor that had not been removed could still end the quorum for good (monitor2-5). That is now refused, by name or by the serial number of
its latest certificate, unless a majority of the voters are up and unrevoked without it. `a_monitor_that_the_quorum_needs_is_not_revoked` failed before.
The cost is that a stolen monitor which the quorum needs must be removed first.

Revoking an earlier certificate was still not checked, even if the monitor had yet to change over. [The one guard](../revocations.md#the-quorum) now goes by the certificate that the monitor last showed.
`a_needed_monitors_earlier_certificate…` failed before.

The wall clock was stepped a year forwards and back, with over a thousand keys remembered. No order was refused, and none was repeated (`a_wall_clock_that_leaps_a_year…`).
