# A slow monitor

**The problem.** A review hung the leading monitor's disk and killed a node. The write was not answered in 60 s, beside four healthy monitors.
The disk has its own thread, so the leader went on sending heartbeats and nobody stood against it. But the Raft library gives out an entry only once
the local disk has it, so nothing was ever applied again. The simulator missed this because only nodes' disks could fall ill. Now monitors' can too.

**Two cures, and we took both.** Handing over needs a judgement, and a calm judgement takes a second. A committed entry is on a majority of disks already,
so the leader now applies it without waiting for its own. That takes the leader's disk off the path of a verdict with no judgement at all. It still waits for a change of
members, which the library must see in order, and when its log is 1 MiB overdue for a snapshot.

**Who is slow.**

| option | why not |
| --- | --- |
| hand over when a write has taken some hundreds of milliseconds | it misses a starved processor, and goes round for ever when every disk is slow |
| compare the leader's queue with the followers' | the leader does nearly all the work, so under overload it always looks worst |
| followers time the leader's heartbeats | they cannot tell its processor from their link, or a busy leader from a starved one |
| **each times its own waits, less what its own work explains, and the leader compares them** | |

A processor that is slow at its work, and not kept from it, looks like overload, and no handover follows. We saw no way to tell the two apart without a benchmark inside the monitor.

**Wrong guesses.** The first version compared like with like: the leader's recurring wait with the followers'. When all three disks turned slow at once, the leader was
sure of its own slowness a moment before the followers were, and handed over. It now compares with their latest waits, recurring or not.

We also took the election for the cost of a paused leader. It was the smaller part: nodes checked in every 520 ms and gave a silent monitor 600 ms more. They now ask the
next monitor too once an answer is 100 ms overdue, and followers stand in turn from 400 ms, not at random up to 800 ms.

**Figures.** The longest wait of any request when a node is killed some time after the leader's fault. Simulated, six nodes, the worse of three and five monitors, one seed each.

| the leader | at once | 0.3 s later | 1 s | 1.2 s | 2 s |
| --- | --- | --- | --- | --- | --- |
| its disk hangs | 38 ms | 26 | 41 | 44 | 47 |
| its disk is slow by 200 ms | 38 | 26 | 217 | 44 | 47 |
| it wakes about 100 ms late | 478 | 387 | 392 | 44 | 46 |
| it is paused, before nodes asked the next monitor | 1,464 | 1,152 | 467 | 270 | 47 |
| it is paused | **713** | 326 | 41 | 44 | 46 |

The 217 ms is a node that fails during the handover. We did not trace it; a new leader has seen no link close, and so gives a suspect its full 170 ms.
The target is 500 ms, and it is missed when a node fails within about 0.2 s of a pause. An election needs 400 ms of silence, and a node may not check in for 520 ms. A shorter
silence would make an election of every stall of 300 ms, and of every large entry that takes that long to apply.

The 713 ms has since been mended: see [reflex.md](reflex.md#second-pass-load-and-what-a-verdict-weighs).

On real processes, on a busy machine, one run each, the node's failure cost a write:

| the leader | 0.3 s later | 2 s later |
| --- | --- | --- |
| its disk hangs (before: no answer in 60 s) | | 60 ms |
| it is stopped for 50 ms in every 55 | 97 ms | 42 ms |
| it is paused | 347 ms | 55 ms |

## What one proposal costs

We timed an order against a query, which passes the same barrier and proposes nothing: 600 of each, three monitors on loopback, on a busy machine. At the median the order took
0.8 to 1.2 ms longer with the state in memory, and 2.1 ms longer on a shared disk. Each monitor's writing thread used 0.23 ms of processor for each entry, which is redb's commit. We take the rest for
waking four threads in turn, and the flush. Nothing waits for a tick or a batch: a command is proposed in the turn that decides it, unless another proposal is in flight.
A log file of our own might save 0.2 ms, and was not worth a second format that must survive power cuts. A snapshot is still made on the monitor's main thread, and delays
whatever is proposed just then; we did not measure that at full size.
