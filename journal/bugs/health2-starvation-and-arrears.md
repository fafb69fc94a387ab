# health2-1, health2-2, health2-3: what passed for starvation, and floods that were crowded out

The figures are simulated unless they are said to be real.

## health2-1: six sick nodes turned off the health of the whole fleet

**How it showed.** Six nodes of 40 stopped for 0.6 s in every four. Nobody was sidelined for as long as that lasted, not even a disk that was 50 ms slow. When two others were paused, writes waited 10 s.

**Cause.** [The fix for own-9](own-9-11-a-starved-fleet.md) took breaks in the heartbeats of any tenth of the nodes for a starved fleet, even if it was always the same tenth.

**Fix.** After 10 s the breaks must have spread to over a third of the nodes. The six and the slow disk are now sidelined, and the pause costs 1.7 s, as it does beside five such nodes.
The test is `nodes_that_keep_stopping_do_not_pass_for_a_starved_fleet`.

**Cost.** A fleet in which starvation shows in under a third of the nodes is spared for only 10 s. Sick nodes that are over a third of a fleet still pass for starvation. This has not been run on a large fleet of real processes.

## health2-2: some floods crowded out others, whose writes waited for half a minute

**How it showed.** Nine equal disks were flat out under sixteen equal floods, on real processes. In one run of five the oldest write's wait grew to 38 s, while the cluster served as much as ever.
In a shorter run with a wait of 10 s, half of the volumes got about 400 answers a second, and the others about 130.

**Cause.** A flood may send twice what it did before it was found, and those *usual* writes passed the throttle on checkpoints. So volumes that were found late kept a node in arrears, and the others' excess paid for all of it.
The leader then took the waiting groups for stalled, and moved their primaries to no purpose. None of that code is new.

**Fix.** Once excess has waited for 2 s at a node (now 250 ms), usual writes to a throttled member wait their turn too. In `floods_that_were_busy_before_do_not_crowd_out…`, the others' part of the answers had fallen to 3%, with waits of 26 s that were still growing.
It is now about 30%, with waits of up to 8 s.
On real processes, the overload alone waited over 4 s in 2 runs of 18 before, and never over 2.9 s in 14 afterwards, on a somewhat quieter machine. The whole play then waited 3.6 s, twice. So few runs prove little.

**Cost.** Beside floods that deep, a tenant that is working off a stall may wait as they do. Quiet tenants are still never held.

## health2-3: writes collected at the node that was furthest behind

**How it showed.** With sixteen floods of 32 KiB on disks of 400 operations a second, the mean wait was 2.7 s and the longest 22 to 30 s. `status` called those groups stalled, and one flood got 1.8 times what another did.

**Cause.** A wait at the intake was no queue to the windows, and a gateway let nodes take turns. So a volume's other writes kept overtaking those for its busiest primary, until nearly all its queue was there.
And a volume that reached the busiest node only as a backup never heard that node's window.

**Fix.** A wait of over 250 ms at the intake counts towards a standing queue, and a gateway sends the oldest command that has credit. A backup tells its primaries its windows, and [a window goes by what its volume has used](own-8-the-onset-of-an-overload.md#the-rest).

| four seeds each | longest wait | seconds of 35 with a warning | most served, against least |
| --- | --- | --- | --- |
| before (one seed) | 21.7 s | 29 | 1.8 |
| with windows, and the oldest first | 7.7 to 8.9 s | 0 to 5 | 1.9 to 3.4 |
| and by use, and from backups too | 6.6 to 7.4 s | 0 | 1.2 to 1.4 |

In the story of health2-2 the late floods now get half of the answers, and wait up to 1 s. A throttle that eased for a primary whose writes had waited long was tried first, and served 5% less.

**Tests.** `no_write_waits_many_times_as_long_as_the_rest` failed before. It now checks the shares and the warnings too, and the test of health2-2 has tighter limits.

**Cost.** One more byte in each request and each acknowledgement, and up to ten more under overload. A flood that waits long at one node is slowed at all of them, and quiet volumes then have windows too, of four times the width.

## Attacked

Seven nodes of 60 kept stopping for half a minute, and then the whole fleet was starved, at two speeds. No more verdicts followed, though the 10 s had been used up.
In the story of health2-2 a node was killed and restarted. Every write was answered and the groups became clean, but the longest wait was 37 s, against 60 s without the fix. No other cause than health2-3 was looked for.

For health2-3, two deep floods of one chunk each ran beside quiet writers, with and without the windows that backups tell of. The quiet volumes' p99 was the same in all six runs.
On 1 of 3 other seeds its test fails on the warnings alone, since `status` says that two writes have waited 2 s. The waits and the shares are within their limits. That is [verdicts-5](verdicts-5-floods-still-raise-a-warning.md).
