# Rerunning the benchmarks

*Superseded by [scoreboard.md](scoreboard.md).*

We meant every figure in `docs/` to be of one last commit, and each rerun has found something to fix. `bench/all` now runs them.

| commit | what it changed | measured on it |
| --- | --- | --- |
| `72cb278` | overload, links, pacing and old disks | a gray row at 90 nodes, the half hour without faults, the transports and the store |
| **`820c213`** | a wait for a processor is not the disk's; a link lost as it arrives | Ceph, scale on one machine and simulated, overload, repair, failover, gray failure, [the promise check](promise-check.md), 20,000 seeds and every rule's removal |

**Not repeated:** everything on separate machines but the promise check; the curve of rebuild times; and the simulated hours of a disk that comes and goes. Each
page names their commits. What follows the next section is history.

## Failover, last

Longest stalls in ms, as a node goes and as it returns after 40 s. The first pair is the worst of three at `72cb278`, on a host that was keeping its processors waiting. The second is one run at `820c213`, on a quiet one.

| a node is | `72cb278` | `820c213` | clean after | copied against changed |
| --- | --- | --- | --- | --- |
| killed (target 250; 50; 2x) | 66; 28 | 52; 19 | 4.4 s | 1.02 |
| paused (500) | 360; 22 | 324; 20 | 13.0 s | 0.97 |
| cut off (500) | 358; 47 | 327; 13 | 8.1 s | 1.03 |
| stopped | 27; 38 | 6; 15 | 4.1 s | 1.02 |

On the noisy host 7 of 12 were not clean after 15 s. A catch-up now [starts slowly](below-the-floor.md), and the price is time on two copies. The longest request in a rolling restart was 10 ms.
Six nodes served in 2.0 s, a command got past a paused leader in 0.6 s, and no quorum was said in 7.0 s.

In five pairs of short runs of a 50 ms disk, `2439ba2` and `820c213` side by side, the longest stall was 85 to 92 ms before and 93 to 97 after, with 91 to 147 late requests against 116 to 159.

## The first rerun

Commit `5adfc66`. Everything ran at once, each on an 8-core virtual machine of its own, beside 48 more that were
running the simulator. They may have shared hosts: the healthy p99 of one workload ranged from 0.65 to 9 ms, where
earlier it had been steady at 0.7. So ratios here are noisier than those in `docs/`, both ways. We give them all.
No run had a wrong answer.

## Failover (`bench/failover`, worst of three)

| a node is | longest stall as it goes | as it returns after 40 s | copied against changed |
| --- | --- | --- | --- |
| killed (target 250 ms; 50 ms; 2x) | 50 ms | 8 ms | 1.05 |
| paused (500 ms) | 347 ms | 4 ms | 1.05 |
| cut off (500 ms) | 352 ms | 31 ms | 1.08 |
| stopped | 5 ms | 4 ms | 1.05 |

Three more runs, in [the promise check](promise-check.md), agree, but for one stall of **189 ms** as a cut healed. Its cause is unknown.

## Gray failure (`bench/gray`, FUSE disks, one run unless said)

| row | sidelined after | worst volume's p99 | longest stall |
| --- | --- | --- | --- |
| `slow`, worst of four (p99.9: 1.05x) | 176 ms | 1.01x | 97 ms |
| `mild` | 649 ms | 1.16x | 4 ms |
| `decay` | 6.5 s | 0.69x | 11 ms |
| `some` | 141 ms | 0.45x | 52 ms |
| `few` | 46 s | **4.4x** | 68 ms |
| `reads`; `writes` | 97 ms; 98 ms | 1.61x; 1.70x | 97 ms |
| `stop-and-go` | 14 s | **4.8x** | 101 ms |
| `collapse` | 177 ms | 1.77x | 117 ms |
| `hang` | 257 ms | 1.19x | 262 ms |
| `errors` | 24 ms | 1.01x | 20 ms |
| `lossy` | 2.3 s | 1.26x | 142 ms |
| `starved` | 537 ms | 1.08x | 94 ms |
| `recovers`: degraded for 36 s | 96 ms | **3.2x** | 95 ms |
| `two`; `then-a-death` | 97 ms | 80x; 69x, from the groups left with a sick member | 205 ms |
| `all-slow`, `overload`, `hot`, `accusing-node` | nobody | | |
| `flood`; `flood-elsewhere`; `flood-limited` | nobody | **6.8x; 2.03x; 9.0x** | 53 ms |

The detector's bar rises with the noise among peers, which is why the rare faults took longer here. The floods had
given 0.9x to 3.0x before. We do not know how much of the difference is the hosts and how much the store's later,
deeper large writes.

## Two rows on a quiet machine of 32 cores

Three runs each, the worst shown:

| row | sidelined after | worst volume's p99 | fleet p99.9 | longest stall |
| --- | --- | --- | --- | --- |
| `slow`, on 90 nodes | 110 ms, once | 1.08x | 1.17x | 51 ms |
| `flood` | nobody | 1.39x | 0.99x | 10 ms |

So both meet their targets when there are cores to spare. The other rows in bold were not run there.

## The rest

| | |
| --- | --- |
| repair | in [docs/concepts/repair.md](../docs/concepts/repair.md) |
| rolling restart, longest request, worst of three | 8 ms |
| six nodes serving; past a paused leader; no quorum said | 0.93 s; 0.63 s; 7.0 s |
| creating 60,000 volumes; listing them | 0.54 s; 0.10 s |

**Not repeated:** the comparison with Ceph (`14d3632`, two small changes earlier), everything in `docs/results/scale.md`,
the transports, the store alone, and the runs on separate machines other than the promise check. Each page names its commit.

## Later, at `0fe9107`

One run each, on a machine of 32 cores. The failovers ran side by side, and beside a build. The rows of gray failure and repair are in `docs/`.

| a node is | longest stall as it goes | as it returns after 40 s | copied against changed |
| --- | --- | --- | --- |
| killed (target 250 ms; 50 ms; 2x) | 58 ms | 23 ms | 1.06 |
| paused (500 ms) | 329 ms | 14 ms | 1.08 |
| cut off (500 ms) | 351 ms | 13 ms | 1.09 |
| stopped | 24 ms | 16 ms | 1.05 |

The longest request in a rolling restart was 7 ms. Six nodes served in 0.72 s, a command got past a paused leader in 0.60 s, and no
quorum was said in 7.0 s. Creating 60,000 volumes took 0.35 s, and listing them 0.06 s.

## Did the work on scale slow a small cluster?

The comparison with Ceph at `0fe9107` had worse worst runs in memory than the one before. So we ran the code from before that work
and after it alternately, three times each, on one machine of 32 cores. Each figure is the worse of two runs of 3 s.

| | `95379ec` | `402a195` |
| --- | --- | --- |
| write at depth 1, µs | 461, 289, 317 | 334, 322, 399 |
| read at depth 1, µs | 241, 136, 125 | 138, 146, 237 |
| writes for each core | 11,600, 14,900, 12,800 | 14,500, 13,900, 11,300 |

The ranges overlap. The machine varies by more than any difference, so a loss of a tenth could still hide here.
