# A repair that starts quickly, and a false verdict

**The problem.** On a quiet machine a rebuild ran at 243 MiB/s against a target of 320, took 668 MiB in one node, and had a healthy node sidelined.
A node that returned took 8 s to be clean. Most of the scoreboard's repairs had never been played.

Simulated figures are from `examples/repair.rs`, one run each. Real ones were taken **on eight cores of a busy machine**, where one build's rate varied eightfold
from run to run. They guided the work, and prove little.

## The verdict was not the rebuild's

The run's figures count verdicts and peak memory from the cluster's start, and no poll during the incident saw a sidelined node. So it happened while the volumes were filled.
Watching each node's memory showed the same: single nodes rose from 50 to 176 MiB during the fill, and none passed 45 in the rebuild.

A large write goes to its extent first, and its bytes are dropped when it is applied. But a node that lags applies each entry *before* it has written it. The bytes then stayed until a checkpoint,
and such entries brought none nearer. They are now dropped when the write lands (`0bf7938`). Two fills of 11 GiB then took at most 71 MiB in a node, against 168.
We think that the fresh memory kept that node slow until it was sidelined. **We did not reproduce the verdict,** which took a fill of 28 GiB.

We first suspected the gathering of huge pages, and then that a node which lags is sent no requests, and so repairs flat out. The second was a real fault, though not this one.
In the simulator it had a new node stall its own thin disk until it was sidelined. A tenant's entry now counts as a sign of tenants, and a node with no requests is braked by its own appends.

## Where a rebuild's time goes

Each byte is written once, and every node reads and writes at once. Three other things held it back.

**The brake took noise for harm.** Its usual p99 was the median of half-second batches. Noise comes in spells, so in one run that was 1.3 ms while tenants' p99 was 3.8. And a request that is far late counts
for up to 2.5, so even at its floor the brake found too many late. It now goes by the *level*: the limit at which it would have rested before the repair. No node goes by a lower one than the others' mean.

**Small operations.** Tenants feel each operation's wake-ups as well as its bytes, and a window of two slices made them 16 KiB.

| slices | simulated | real |
| --- | --- | --- |
| two, in a window that also follows the pace | 372 MiB/s; 1.39x | 144 MiB/s; 1.57x |
| two | 317; 1.41x | 192; 1.55x |
| one, with pieces twice as large | 267; 1.37x, in a shorter run | 227; 1.46x. Later 209; 1.21x |
| **the same, with a queue of a fifth of the usual p99** | 278; 1.43x, likewise | 326; 1.38x |

The simulator charges little for a wake-up, and ranks them the other way round. We went by the real runs. The first row was not committed.

**The start.** It doubled every 140 requests, of which a new node has none: four seconds of an addition. Each request now counts for 32 at first, and that halves at each overshoot.
That alone overshot badly, and each of these was found by a run:

- On thin disks, megabytes were on their way before the first stall showed: 5.4x. The start now takes at least 150 ms to rise by a factor of e, and longer on slow hardware.
- One chance delay undid a start, and a node with few requests took half a minute to recover. No fall now goes below half of the pace that has stood for two seconds.
- One burst of lateness used up the whole start. The steps halve only if the pace has risen since it last fell.
- Halving the pace whenever the node itself lagged mended the thin disks too. It made a rebuild among stalls three times as slow, and was taken out.

So the brake has more rules than it had, and not fewer. The tests of long work among stalls pass with little to spare: at 50 requests a second for each node, the calm rebuild alone took from 13 to 27 s as these rules changed.

## A return

We had thought that the number of questions was the limit, and meant to ask for many runs in one. A profile showed the returning node three quarters idle. It asked two sources at a time, in bursts too short for their brakes
to count as binding, so those never rose. Small questions are now spread over the sources, and a source answers as many together as would make one piece. With the quicker start, the simulated return went from 2.9 to about 2 s.

## Flattening and merging

A flattening counted as a quiet tenant, and is now all excess. A merge wrote 256 KiB through three journals at once, and now goes a slice at a time, with no rest of its own.
Bystanders' simulated p99 went from 2.97x to 1.34x, and from 2.95x to 1.67x, at about 50 MiB/s (`snapshot_costs.rs`). Neither was measured on real processes.

## The incidents, on eight cores of a busy machine

One short run each, with volumes of 128 to 512 MiB. Each cell is the rate or the time, and then the worst volume's p99. Every run of these three builds is given.
Healthy p99 ranged from 1.7 to 137 ms, and the machine was at its busiest for the last column. **The last build was not shown to be faster on real processes, and its rebuilds and drain were worse.**
We put that down to the machine, and did not prove it: side by side, the last two builds gave 118 and 156 MiB/s. The returns were after 31 to 37 s.

| incident | before (`41bfed0`) | midway (about `c2e00c8`) | last (about `34c3448`) |
| --- | --- | --- | --- |
| `rebuild` | 35 MiB/s; 2.30x. 120; 1.31x | 118; 1.52x | 169; 3.42x. 19; 2.90x. 156; 0.24x |
| `rebuild-20` | 19; 1.44x | 51; 4.18x | 57; 1.10x |
| `rebuild-60` | 134; 0.90x | | |
| `rebuild-weak-20` | 8; 2.10x | | |
| `rebuild-weak-60` | | 12; 15x, and a healthy node sidelined | 6; 4.8x, likewise |
| `rebuild-thin-20` | 170; 0.36x | 34; 0.85x | 41; 1.01x |
| `rebuild-narrow-20` | 30; 1.59x | | |
| `rebuild-narrow-60` | | 41; 66x, overloaded | |
| `rebuild-stalls` | 31; 30x | | |
| `scrub-calm`, `scrub-stalls` | 10.3 s; 12.1 s | | |
| `drain` | 199; 1.16x | | 36; 2.45x |
| `drain-20` | | 138; 0.33x | |
| `add` | 98; 0.74x | | 14; 1.12x |
| `add-60` | | 35; 1.77x | |
| `one-copy-idle`, in 0.4 s | 399 | | 417 |
| `one-copy`, in under a second | 171; 2.15x | 223; 3.03x | |
| `everything` | 1.51x | 5.34x | 1.58x |
| `gray-in-rebuild` | 29x | 1.42x | |
| `return-killed` | 4.8 s | 1.9 s | not clean within 15 s |
| `return-paused` | | 3.1 s | |
| `return-cut-off` | | | 13 s; 6.1 s |

No run gave a wrong answer or an error. The incidents that are not listed have still not been played, but for `rebuild-weak-60-off`.

## Left undone

- **At 60% of the peak on 20 MiB/s disks the busiest healthy node is sidelined,** with repair at its floor, as it was before. It does a tenth more than the median node, and the excuse of load wants half as much again.
  Without the rebuild p99 is 1.05x. So the harm comes from third copies: every learner is sent its groups' writes from the first moment, though most of their catch-ups have not begun.
- A repair with one copy missed 2x in both of its runs, which were too short to go by.
- Down to near the floor, a lower pace makes smaller pieces and no fewer. So where processors are the limit, the brake spares tenants little.
- The brake still cannot tell harm from noise that begins after the repair did.

## On a quiet machine

f446d5b, one run each. At full size `rebuild` gave 263 MiB/s with a worst p99 of 1.21x, and `return-killed` was clean after 4.2 s. Both miss. [The results](../docs/results/results.md#repair) have the shortened runs.
The worst of those is `rebuild-weak-20`, at 8.6x and 31 MiB/s, where the older brake gave 2.1x and 8 MiB/s on a busy machine. So the quick start probably overshoots on weak disks, and that should be looked at first.
