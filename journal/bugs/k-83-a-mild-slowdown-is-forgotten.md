# k-83 and k-74: mild slowdowns, and two slow members near the peak

**These are open.** They were noted with [the detector](../reflex.md) and [the busy scoreboard](../loaded-scoreboard.md), and bear on P11 and P63.

**k-83.** A node is compared with its own past, so that an older model of disk is not taken for a sick one. Only the leader knows that past, and it starts afresh when the node restarts or the leader changes.
So a disk that was sidelined for being 1 ms slow passes its probation after a restart. `a_mildly_slow_disk_does_not_pass_for_an_older_model_after_a_restart` is expected to fail.

A fix would keep each disk's past in the monitors' replicated state, with a way to accept a disk that has rightly become slower. It was not built.
A slowdown of under two times is within what load does to a healthy disk's probes, and we see no way to notice it that keeps P60.

**k-74.** The waits of 5 to 9 s did not show in the simulator. Nine disks of 1,000 operations a second served 3,500 or 5,000 requests a second, and two members of a group turned 50 ms slow, or one did and one died.
In twelve runs the longest wait was 138 to 192 ms, and each had as many verdicts as slow disks. But those groups were small. The scoreboard's held 1.5 GiB, so the likely cause is that of [busy-7](busy-7-a-slow-member-is-kept-for-minutes.md):
the group keeps a slow member until it has made a copy, and its queue grows meanwhile. `loaded-two-slow` and `loaded-dead-slow` were not played again. A group on one copy takes no write by design.
