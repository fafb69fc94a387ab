# Choosing the detector of slow nodes

*Superseded by [reflex.md](reflex.md).*

**The problem.** With one disk of nine 50 ms slow and nothing done about it, the worst volume's p99 rose 131-fold. To
keep the fleet's p99.9 over a minute, fewer than 240 requests may suffer, and the sick disk catches 930 a second: so the
verdict has about 0.1 s. Yet on a shared machine a healthy disk stalls that long now and then, and a busy one is slow for
minutes.

## Five detectors

All five are in commit 5fbde24, chosen by `BALLAST_DETECTOR`; 969a200 removed the losers.

- *Timeout*: 20 ms of lateness convicts, whatever the peers show.
- *Median*: the median wait is late against the peers' for 0.6 s.
- *Harm*: late waits add up, over three spans, beyond what the peers show; or one wait does not end.
- *Both*: harm and median. This is the one kept.
- *No excuses*: both, without telling busy from sick.

In the simulator (`examples/gray.rs`): 18 faults and 9 healthy troubles, on four kinds of hardware, four seeds each, 60 s
at 4,000 requests a second. That is 432 runs for each detector, with 304 sick nodes. Times are the worst on fast hardware.

| detector | recall | false verdicts | precision | flaps | 50 ms slow | 1.2 ms slow | 5% of operations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| timeout | 303 | 970 | 24% | 1 | 80 ms | 265 ms | 120 ms |
| median | 195 | 0 | 100% | 9 | 1.6 s, and p99 86x | 740 ms | 3.6 s, and p99 157x |
| harm | 303 | 0 | 100% | 0 | 100 ms | 3.2 s, and p99 2.9x | 540 ms |
| **both** | 303 | 0 | 100% | 0 | 100 ms | 740 ms | 540 ms |
| no excuses | 304 | 89 | 77% | 0 | 100 ms | 740 ms | 540 ms |

On real processes: nine nodes on an 8-core virtual machine, faults from a FUSE disk, one run of each. The healthy runs
were overload (twice), a hot chunk, all disks slow, and 150 s of bursts.

| detector | 50 ms slow | 2 ms slow | 5% of operations | healthy nodes sidelined |
| --- | --- | --- | --- | --- |
| timeout | 76 ms | 105 ms | 78 ms | in every run, starting with the prefill |
| median | 1,578 ms | 649 ms | never | none |
| harm | 94 ms | 934 ms | 363 ms | none |
| **both** | 98 ms | 657 ms | 388 ms | none |
| no excuses | 98 ms | 663 ms | 164 ms | 6 verdicts, in overload and with the hot chunk |

So giving no false verdict in these runs costs 20 ms on the fault that matters most. The timeout shows what being wrong costs: its overload
run spent the whole minute below three copies, and copied 538 MiB.

## What we got wrong first

**Two stalls close together are not a sick disk.** The quickest rule first took any 80 ms of lateness within a quarter of
a second. With every disk stalling now and then, some node was always the first to stall twice, before its peers had
stalled at all. Now that rule takes only waits of 10 ms or more with no prompt one between them, and two peers with the
same trouble stop it. One false verdict in 16 such onsets remained at the time. The table's 16 had none, but nothing rules it out.

**"It is getting through as much as its peers" excuses too much.** On 5 ms disks that serve in parallel, a disk that is
ten times slower still keeps up with its load. Stop-and-go was caught in none of four runs, and slow reads in one. An
excuse now also needs a queue long enough to account for the wait, and both went to four of four. The one miss in the
table is what is left: a threefold slowdown of such a disk can pass for load, and its tenants' p99 then doubles. A smaller
allowance for the queue (2.5 times, not 4) did not help.

**Peers' hiccups as a reason for patience** at first included those that load had excused. After a prefill, a verdict
then took three waits, not two: 191 ms on 90 nodes. Now it is about 110 ms.

**Evidence outlived its cause**, twice. A node that an operator readmitted was convicted again by its old record; and the
demo, on turning isolation on, sidelined a disk that had already recovered. Both now wipe the record.

**The design times each backup against the other on the same entry.** We use late acknowledgements only to open a trial.
They mix disk, link and processor, and stop when the node is sidelined; pings with controls have neither fault. The price
is time: 0.5 s for a starved processor, and 2 to 5 s for a link that loses 5%.

**A lossy link stalled tenants for 533 ms**, and the detector was not to blame: TCP waits 200 ms and then 400 for a lone
lost packet. Links now ask for 40 ms, which Linux grants from 6.15, and the worst of six runs was 320 ms. The simulator
models the old timeout, and shows up to 870 ms.

**A sidelined disk must keep up.** It stays a learner so that a group can take it back at once. But its checkpoints gained
depth so slowly that after 13 s its journal was full, and groups that needed it during a rebuild stalled for up to 5.5 s.
With depth rising as the cube of the lag, one such run went from 1,635 ms to 147.

## Probation

Twenty seconds, doubling. Less would allow a seventh verdict in an hour at some period, which a unit test checks for all
of them. In simulated hours (`examples/flapping.rs`, 500 requests a second) the count was 1 for periods from 0.1 s to
10 s, 2 at a minute, 5 at five and at ten minutes, and 6 for 10 s bad and 500 s good. Every volume's p99 stayed at 1.00x.
