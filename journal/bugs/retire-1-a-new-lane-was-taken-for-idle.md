# retire-1: a gateway that had just booted was retired as idle

**How it showed.** In the monitors' own test harness, a gateway that booted under a leader of over 15 s was ended before its first renewal, ten times in ten. Found by the developer of
[clients-2](clients-2-a-waiting-guest-looked-closed.md), whose tests needed a gateway to return late. It was not seen on real processes.

**Cause.** [A lane that holds nothing is retired](quorum-2-retired-gateways.md) after 15 s of silence, and one that had never renewed was silent since the leader's election. So it survived only if its boot and
its first renewal fell between two of the leader's ticks, which are 25 ms apart. It boots again, but with monitors whose commits take that long it could never have served.

**Fix.** Its silence counts from its welcome.

**Test.** In the monitor's `leases`: `a_lane_that_boots_under_an_old_leader_is_retired_only_after_a_silence_of_its_own`.

**Cost.** None.
