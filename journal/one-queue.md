# One fair queue for all volumes: a first trial

**The problem.** The gateway takes 60 ms to decide that a volume is flooding, and only then do its requests pass through a node's fair queue. So a burst of 10 to 50 ms reaches quiet tenants whole.
If all work passed through the queue, the guess could go, and perhaps the windows for overload with it.

**The trial** is commit `75016711`, with `BALLAST_TRY=one-queue`. Nothing is taken for a flood. Every request beyond a volume's first four waits in the node's queue, ranked by its volume's use of the whole cluster.
That is only a part of the design: the credits, the windows and the old controllers of the queue's depth were still there.

The figures are **simulated,** with `examples/floods.rs`. Each is the median of six draws, with their range where it is wide.

| load | figure | as it is | one queue |
| --- | --- | --- | --- |
| eight floods of 4 KiB writes | quiet p99.9; what the floods keep; their evenness | 1.64x; 65%; 0.84 | 1.67x; 67%; 0.97 |
| the same in bursts | quiet p99.9 | **10.9x** | 1.54x |
| eight floods of 64 KiB writes | quiet p99.9 | 2.01x | 1.94x |
| the same in bursts | quiet p99.9 | **85x** | **59x** (2.5 to 109) |
| **no flood:** 16 skewed volumes at 63% of the peak | p99 | 1.37 ms | **693 ms** (41 to 699) |

**The old design stays,** because of the last row. A queue that is short enough for quiet tenants leaves the disks idle at times. We take the cause to be [the known trap](scheduler.md): an ordinary busy volume is held below its load, and never recovers.
It was not traced. So this shows that the guess cannot simply be removed, and not that no single controller could work.

**What to try next.** The bursts' rows show that much can be gained by holding a volume from its first requests. The same commit has `bursts`, which holds what is far beyond a volume's usual backlog, and `at-once`.
It also has `no-brake` and `no-window`, which take out one controller each. None of those four has been run.
