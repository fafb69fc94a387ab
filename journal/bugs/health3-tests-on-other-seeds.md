# health3-1 to health3-5: what the tests of health showed on other seeds

The figures are simulated.

## health3-1: the peak of the disks was a burst

**How it showed.** `saturation::when_disks_are_the_limit` wants 80% of the peak under overload, and missed that on 12 seeds of 50. Its other conditions held on all 50, as did the tests of processors and of the network.

**Cause.** The test was wrong. It took the peak over 2 s, in which journals take writes whose checkpoints are paid for later. That ran from 2,954 to 3,830 a second, while the overload was served at 2,660 to 2,807 on every seed.
Offered only 3,000 a second, the same disks kept up 2,548 to 2,795 on eight seeds.

**Fix.** The overload is the same, and must be served at 95% of what the disks keep up at 3,000. On the test's own seed that is 2,655 a second, where the old limit was 2,530.

**Attacked.** The new limit was looser in one way: 3,000 a second is an overload too, so a fault that lowered both figures would have passed down to 2,280. The test now also keeps the old limit of 2,530 as a floor.
Every test of `saturation.rs` passed on 50 other seeds, and the disks never served less than that floor.

## health3-2: a pause of the leader passed for an overload

**How it showed.** On noisy hardware, 1 seed of 112 took 315 ms to drop a slow disk, where 50 ms are allowed.

**Cause.** The leader had just lost 4 ms, with seven probes out. The median probe then seemed to have met a long queue, which gave every node a grace of 120 ms.

**Fix.** Unless tenants press, a probe shows a queue only as far as the node timed it itself, or the one before took as long. The test is `one_pause_of_the_leader_is_not_taken_for_an_overload`.

**Cost.** An overload of the network is seen one probe later.

## health3-3: a control that had just stalled

**How it showed.** Another of those seeds took 60 ms.

**Cause.** The first control to answer set the standard, and it had just come out of a hiccup of 19 ms.

**Fix.** The better of the first two counts, as was meant. The slowest of the 112 seeds then took 25 ms. The test is `a_control_that_has_just_stalled_does_not_set_the_standard`. It costs nothing.

## health3-4: lossy links passed for the leader's own lag

**How it showed.** `a_link_that_turns_bad_under_the_same_load_is_sick` wants a verdict in 5 s. It came in 2.1 s on 13 seeds of 16, and in 7 to 17 s on the others.

**Cause.** The leader times its own queue by pinging whoever it last heard from. That was mostly the lossy nodes, which it was watching closely. A few lost pings in a row then excused every lag for 4 s.

**Fix.** It pings a node that lags only if it has heard from no other. The verdict now comes in 2.1 s on all of 32 seeds, and the test runs sixteen. It costs nothing.

## health3-5: an overload of narrow links can begin with a collapse (open)

**How it shows.** This is [own-8](own-8-the-onset-of-an-overload.md) with links of 4 MiB/s as the limit. In 1 seed of 48 the cluster serves about 900 requests a second, not 2,500, for the first 2.5 s. The modest volume's median wait afterwards is 872 ms.

**Cause.** Three healthy nodes are dropped in the first 40 ms, when one control's link is still empty. Nothing then tells a full link from a stall. The drops and returns take some sixty changes of the map, while each round trip takes 200 to 400 ms.
We have not measured how much of the loss is peering, and how much is requests that are sent again.

**What we tried.** An earlier grace took it from 4 seeds of 32 to this. Making a drop cheaper on full links has not been tried. The test is `an_overload_of_narrow_links_does_not_begin_with_a_collapse`.
