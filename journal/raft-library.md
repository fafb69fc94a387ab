# Raft: TiKV's library, inside the state machine

**The problem.** Most of what can go wrong with a map goes wrong during an election, so the simulator has to run
the real Raft, and a seed has to replay.

| | `openraft` | `raft` 0.7 (TiKV) |
| --- | --- | --- |
| shape | async tasks and timers of its own, on a runtime | a state machine: `step`, `tick`, `ready` |
| in our simulator | needs a deterministic async runtime beneath it | as it is, but for one random number |
| upkeep | active | last release in 2023, on protobuf 2 |

We did not build the first. The shape decided it, against the starting design's advice: every other role here is a
state machine on one thread, and so the monitor could be too. Raft therefore lives in `monitor`, not in `runtime`.

**What we feared, and what happened.** That it would need `protoc`: its build uses a bundled one, and builds on a
machine that has none. That its election timeouts come from the operating system: they do, but we overwrite the
number from our seed before each tick. That an old disk would make it panic: it would, since a leader never
lowers what it believes a follower has; see [monitor-restart.md](monitor-restart.md). The simulator did find one
panic that we had not foreseen, when a monitor stood for election just after taking a snapshot.

**Facts in the log, not plans.** The leader could plan each group and propose the result, to be checked again when
applied; or propose "node 7 is down" and have every monitor plan as it applies that. We chose the second. There is no
check to get wrong, since a plan is never made from anything but the committed state, and losing a rack is an entry of
30 commands and not of 4,000 groups. The price: the planner is part of the format. Monitors that plan differently
would drift apart, so they carry a version and refuse each other.

**One proposal in flight.** The leader decides only when all that it proposed has been applied. Each policy then just
compares what it has heard with the state, and keeps no list of what it has already asked for. A verdict can wait one
commit behind another entry, which is a few milliseconds; and 60,000 attaches batch themselves.

**The commit index is not saved**, which spares a flush for each entry. A monitor that restarts has to wait for the
others in any case.
