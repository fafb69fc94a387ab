# Housekeeping: words, casts, one harness, and a model of old disks

None of this was meant to change what Ballast does.

## Old words

Earlier pages use the words on the left.

| was | is |
| --- | --- |
| desk; errand | forwarder; admin message, or source read |
| greeter | connector |
| vigil | journal poll |
| quarrel; uproar | suspicion; storm |
| ailment; mishap; weather | disk fault; write fault; conditions |
| `MOST_*`, `LONGEST_*`; `LEAST_*` | `MAX_*`; `MIN_*` |
| seal | a clean stop, a digest or a checksum. It now means only encryption |
| cut | divide, or a checkpoint's boundary. It now means only a partition, or a power cut |
| witness | among monitors, a dissenter. It now means only a member that is sure of its copy |

## Casts

About 330 uses of `as` could lose a value. `try_from(..).unwrap()` at each would have said nothing about which were meant to, so
`crates/cast` has three verbs: `exact`, `clamped` and `wrapped`. The `az` crate has the same three, but it panics on NaN even when it
saturates, and a rate over an empty window is NaN. Loss of precision on the way *to* a float is not linted.

## One harness

There were three ways to play a fault: `ballast verify`, a Python driver with a cluster library of its own, and the scripts in `bench/`.
What made the Python check worth having was its client and its judge, and not its way of killing a process. So those two stay in Python,
and the one harness drives them.

| was | is |
| --- | --- |
| `crates/verify/outside/check PLAY` | `ballast verify PLAY`, or `scoreboard verify PLAY`. `flutter` is now `hiccups` |
| its `time-rebuild`, `time-drain` and `time-undrain` | the incidents `rebuild`, `drain` and `add` |
| `bench/hosts` | the incidents `host-peak*` and `host-flood-starved` |
| `bench/collapse` | `monitors-*` |
| `bench/scale` | `large-*` |
| `bench/commands` | `command-*` |
| `bench/conditions` | `idle`, `first-writes*` and `endure` |

**One play was wrong, and had passed by luck.** `all-rewound` kills a group's nodes amid writes, puts their disks back, and salvages one whose disk it
takes to be current. On its first run as a scenario it read a stale block. That write had taken 15 ms, just before the kill, so we infer that the node had lagged
and was no longer a member. Salvaging such a node gives up the promise, and says so. The play now takes its moment again
until the map has not changed across it. Its judge is the same.

**Another asked `ok-to-stop` to see the future.** `hasty-restarts` failed on a busy machine with 83 groups on one copy, while four other nodes lagged. A node that lags
between the advice and the verdict leaves its groups on the stopped node and one other. In nine more runs that happened once, after a fresh lag, and
the groups regained a second copy unaided. The scenario now requires exactly that, and a twin with isolation off allows no such group at all.

## A model of old disks

The first model passed 1.7 million states without ending. It let the monitors save marks at any moment, and let a disk go back to any
earlier image. With marks saved only at a crash, and one old image for each disk, it ends.

| crashes | verdicts | promotions | states | lost writes |
| --- | --- | --- | --- | --- |
| 2 | 1 | 1 | 211,367, with clean stops at any time; this is the test | none |
| 3 | 1 | 1 | 698,788 | none |
| 2 | 2 | 1 | 1,360,741 | none |

## Assertions

Writing down the node's invariants showed one that did not hold: after peering had truncated a log, the primary still remembered a
durable position beyond its end. No seed had failed by it. That position is now forgotten at the truncation.
