# own-8: nothing bounded the onset of an overload

**This bug is narrowed, and still open.** All figures are simulated: six nodes that can serve about 2,200 requests a second are suddenly offered 6,000, and one volume asks for 111.

**How it showed.** Three seconds later that volume's median wait was over 200 ms in 19 seeds of 24, and up to 2.2 s. In six of them the cluster served under 1,600 a second, and groups took no writes for seconds.

**Causes.** A volume had no window until a node named one, by when the queue was long. Healthy nodes were dropped for it, and each drop had the whole queue sent again.
And a piece stopped counting after one round trip, so the busiest node passed for stalled, and each volume sent it one more request for each of its groups.

**Fix.** A volume may always have only 32 small requests more outstanding than were lately answered. A piece counts for four round trips (`gateway/src/window.rs`).

| | seeds | over 200 ms | worst median |
| --- | --- | --- | --- |
| before | 0 to 23 | 19 | 2,240 ms |
| with the opening only | 0 to 47 | 9 | 589 ms |
| with both | 100 to 195 | 6 | 281 ms |

**Tests.** `an_overload_waits_at_the_gateways_from_its_start` and `a_volume_sends_only_a_little_more…` fail without the fix.
The first test of this bug keeps its limit for every seed, and so is still expected to fail. It now takes up to 256 seeds to show that surely.

**What is left.** In five of those six seeds, healthy nodes were dropped in the first 100 ms, before there was any grace. The volume asks for over 80% of its share, so it works off such a stall slowly.
These were tried, and were no better: an opening of 16 requests (5 of 96, and a distant gateway was held back), a longer least queue in the nodes, and letting the nodes' samples fade at all times.

**Cost.** An idle volume's burst of more than 32 requests takes a few more round trips. If a burst goes to a stalled group, what follows it waits 20 to 40 ms for every 32 requests.
Under overload a stalled group holds its part of the window for four times as long, and at most 2 s.

**Attacked.** Queues of up to 1,000 writes, small and large, were sent to stalled groups. Other groups' requests waited for up to 28 s, which is [gateway4-1](gateway4-fixes-that-cost-too-much.md) and is mended.
