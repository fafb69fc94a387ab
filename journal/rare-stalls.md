# Rare stalls among noisy peers, and more than one sick node

*Superseded by [reflex.md](reflex.md).*

**The problem.** On noisy hosts, a disk that stopped for 0.1 s in each second took 14 s to convict, and one that delayed
0.3% of its operations 46 s. Tenants' p99 rose more than fourfold. The detector added all lateness into one sum, and asked
for four times the peers'. Hundreds of hiccups of 5 ms thus outweighed stalls that no peer ever had.

## Sums by length

Waits are now also summed in bands, from 2 ms up by doublings, over about 10 s (`monitor/src/health/bands.rs`). A node's
waits in a band are held only against the peers' that are at least half as long. Such waits are rare, so the peers' figure
is their mean without the worst: the third worst of eight, which the other rules use, is mostly zero by chance.

In the simulator, the worst of three or four seeds. *Noisy* disks lose 20 ms once in 5,000 operations, and *crowded* ones 6 ms
three times in 1,000.

| fault | peers | one sum | bands, five stalls convict | **bands, four** |
| --- | --- | --- | --- | --- |
| stopped 0.1 s in each second | noisy | 8.1 s, 2.3x | 5.1 s, 1.9x | 3.1 s, 1.5x |
| | crowded | 10 s, 2.9x | 4.1 s, 1.0x | 3.1 s, 1.0x |
| 0.3% of operations take 100 ms | noisy | 4.6 s, 2.0x | 3.1 s, 2.0x | 2.8 s, 1.4x |
| | crowded | 15 s, 11x | 2.8 s, 1.0x | 1.7 s, 1.0x |
| 0.5% take 20 ms | crowded | two of four missed | 5.1 s, with 2 flaps | 3.8 s, 1.0x |
| stopped 0.2 s in each 2.5 | crowded | all missed | 20 s | 10 s, and 5.2 s once three of 128 ms sufficed |

On real processes, on a machine with over a hundred runnable threads for its 32 cores: 3.1 s for stop-and-go and 2.4 s for 0.3%.

The flaps were because probation did not look at the bands: they still held the offence. Now whatever starts a probation
over is spent by doing so. That also brings a recovered disk back in 20 s and not 26.

Links do not get this rule. A witness has two controls, which cannot say what is rare.

## The quickest verdict

Noise also cost the main case, 50 ms on every operation, a third wait: 180 ms and not 100. It had two causes. Peers' short
hiccups counted against long waits, as above; that rule now leaves out waits under a quarter of the suspect's. And a node
reports an alarm at most every 100 ms, so a hiccup just before the onset held the news back; an alarm twice as bad as the last
now goes at once. Among crowded peers the worst of eight seeds is 130 ms.

**A false verdict remains, and is older than this.** If *every* disk stalls for 100 ms once in 10,000 operations, one of
them soon has two stalls running by chance, and that is exactly what the onset of a slow disk looks like. We saw it in 2 of 16
runs of 40 s before, and 1 of 15 runs of 20 s now that peers' stalls of that length ask for more. It costs 20 s at two copies.
To rule it out would cost every real verdict 50 ms.

## More than one sick node

- **Groups that hold two** must keep one until a new copy is made. That took 7 s for 145 MiB, and the worst volume saw 80x.
  That is the pacer's floor: it counts those very groups' slow writes against repair. Such groups now go
  ahead of other repair, at 96 MiB/s for each node whatever tenants see. We did not use the 256 of a group with one copy,
  which would fill a disk of 200 MiB/s and put every other group over its p99. We reasoned this, and did not measure it.
- **A sickness that moves** from disk to disk made groups copy their data while a recovered disk, with a current copy, sat out its
  probation. A first offender that such a group needs now returns after 2 clean seconds.
- **With the places full,** two mildly slow nodes once kept a disk of 20 operations a second in service for 6 s. A disk that
  holds up every operation now takes a milder node's place at once: a stall of 281 ms in the simulator.
- **Of three nodes** with one sidelined, the second to turn sick was never convicted. The cluster's norm was the upper median of
  two, which was its own.

Shapes that we tried for the first time and found nothing wrong with, on real processes: 50 requests a second (out in 105 ms),
2% of operations at 200 a second (1.6 s), 5 ms at 80,000 a second (0.8 s), 8 ms at the peak (0.3 s), three nodes (97 ms), 1 ms on
four (0.7 s), and caps of 1,500 operations or 20 MiB a second (0.3 s, 0.2 s).

## Left alone

A link that is slow between one gateway and one node. Reads steer round it, and with them goes the gateway's only evidence, since
a late write may be any member's fault. The monitor can already move primaries away from a node that a gateway cannot reach;
what is missing is for the gateway to time pings against a control, as witnesses do. It [now does](lossy-links.md).
