# Format 9, and freezing what release 0.3 does with a command

**The problem.** Until `upgrade finish`, monitors of two releases apply one log, and each must make the same state of it. The pins guard the shapes of entries and states,
and nothing guarded the rules. A review of 62589170 showed the danger: a trial fix of 30 lines passed every test and pin, yet 692 of 2,000 replayed logs gave another state.
Most fixes that were then due change just those rules.

**What was done.** `scripts/record-release` ran on the unchanged 62589170, as release 0.3.0. Format 9 was opened once, for all of release 0.4. The state has one `Tail`, which only format 9 stores,
and one `raise_format`, which both `upgrade finish` and a restore go through. Format 8's rules stay in the program beside the new ones, and recorded logs hold them still.

## How to hold the rules still

| option | for | against |
| --- | --- | --- |
| A frozen copy of the state machine, as `crates/format7` is | Nothing can change it by mistake. | Format 7's copy has 6,900 lines, and is never led. Format 8 must be served for as long as an operator likes, so the leader would need two kinds of state. Not built. |
| Logs from one generator that is written for the purpose | It is simple. | A command counts only with the right incarnation, interval and token, so a generator for all of them is a second simulator. Not built. |
| **Logs of every history that the existing tests apply, chosen by coverage** | The tests were written to reach the rare rules. | The file is opaque, and a rule that no test or mutant reaches is not held. |

`journal/patches/format-8-recorder.patch` is what ran on 62589170. It taps `State::apply` during the monitor's tests, the simulator's stories and two generators of random histories.
It then keeps each history that takes a new edge of the compiled code, by LLVM's counters, and cuts it after its last such entry. Last it mutates those that it kept, by repeating, replacing and splicing entries.

| histories | mutants | logs kept | entries | edges taken | variants of a command that are missing |
| --- | --- | --- | --- | --- | --- |
| 8,191 | none | 598 | not counted | 10,295 | not counted |
| 8,191 | 4,000 | 456 | 15,228 | 11,070 | 17 |
| 8,191 | 40,000 | 575 | 20,975 | 11,648 | not counted |
| **9,591, with a generator for those variants** | 50,000 | 632 | 25,097 | 12,455 | none |

**A wrong guess.** We expected the tests to give every command somewhere. But tokens, enrolments, hosts' orders, limits and `LoseSource` were applied by none that the tap saw.
A test now compares the logs with the pinned list of variants.

**What is not held.** The number of edges was still rising with the mutants, so some rules are not reached. Histories with 40 nodes or more, 600 groups or 100 volumes were left out to keep the file small,
so the planner's ways with a large fleet are not held either.

## The step from 0.3 on real programs

The rolling test compared a tree only with a patched copy of itself. It now also builds 62589170 from the history, and takes a cluster of that to this tree, back, forward again and through `finish`, under checked load.
We chose building over keeping a program in the repository, which would be large and tied to one processor. The test took 121 s with that build, on a crowded machine.
It has no faults but the restarts themselves, and no guest migrates or is saved during it. Those are still to be added.

## Work that was lost

Two later stages of the work on 0.3 were only on a branch, `next` (a21e331d), which never passed CI whole and no longer exists. So it cannot be kept in the history, and none of its commits can be picked.
It had mirrors, moves between pools, a new detector and a new brake for repair. It also mended the race of a reload with SIGTERM, a flattening or import across a salvage, and promises-11a, which must all be written again.
Of two more losses that it mended, sides-1 and sides-2, only the names are left.

Its notes name these further bugs, with no detail, and none has been shown on this tree: two VMs on one connection of the kernel, a source that is resumed by hand,
two copiers during a loss, a reserve for two deaths that was too small in 2 of 9 simulated timings, and seeds with a flattening that never ended, a stalled group, or write errors for a migrated guest.

## What the first fixes cost a request

`ballast bench --nodes 9 --size 64M --prefill --peak --duration 8s --warm-up 2s` ran four times for each commit, in turn, on a quiet machine of 32 cores. Both were release builds without LTO, with disks in memory.

| commit | requests a second | the whole command |
| --- | --- | --- |
| 62589170 | 165,160; 171,508; 176,686; 173,822 | 12.8 to 13.6 s |
| 2749e149 | 169,219; 161,969; 178,839; 171,245 | 13.8 to 13.9 s |

The median rate fell by 1.4%, which is within the spread. Setting up and taking down took about 0.9 s longer, which was not traced. This is NBD alone: the cost of record-3's fix to a vhost guest has not been measured.

**A lead.** On four cores, `upgrade finish` once refused the gateway of 0.3's recorded cluster. It had fewer lanes than when it was recorded, so a lane that had gone may still have counted as an old daemon.
