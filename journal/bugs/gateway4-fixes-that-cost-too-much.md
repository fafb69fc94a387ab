# gateway4-1 to gateway4-5: what five fixes broke or missed

Each was found by attacking another fix, and each test fails without the change that is described here. The figures are simulated.

## gateway4-1: the opening window made requests wait for a stalled group

[The opening](own-8-the-onset-of-an-overload.md) knew nothing of groups, so what was sent to stalled ones filled it, against P33. Behind 250 writes, one to a sound group waited 280 ms.
If the volume had met a stall of 400 ms just before, that passed for its round trip, and the wait was 10 s.

**Fix.** The window always knows which groups owe answers, and sets aside what is queued for stalled ones. Until a node names a limit, a command passes if its group owes nothing, and one answer adds at most 10 ms to the round trip.
The test is `a_deep_queue_for_stalled_groups_does_not_use_up_the_opening`.

**Cost.** One more look-up for each piece. A single write beside the stall now waits 1 ms. A burst, or a write behind 1,000 others, still waited up to 100 ms as the stall began. own-8 shows in 5 seeds of 96, where it showed in 6.

## gateway4-2: a node that was a little slower stayed out for long

[A replay](health-5-a-return-fills-a-narrow-link.md) took any node that was slower than the members for a congested one. A node 0.8 ms further away, which had missed 3,000 writes, took 85 s to return beside a light tenant. With a disk that was 1.5 ms slower it took 81 s. Its group was on two copies all that time.

**Fix.** A step is also prompt if it is about as quick as the quickest so far. And the least pace doubles every 10 s, so a replay ends in a minute or two however its steps fare. That node is now back in 1.4 s.
The tests are `a_node_that_is_further_away…` and `it_ends_though_only_its_first_step_is_prompt`.

**Cost.** A replay that a narrow link cannot finish in about a minute is felt by tenants. The third copy comes first.

## gateway4-3: a stall came back every 43 s

A primary that [alone names a member](stalls-1-one-party-can-change-many-groups.md) gives up the lead, and had it back within 40 s. If the fault lay between those two, the group then stalled for 2 s again, without end.

**Fix.** Each time, that primary goes without the lead for eight times as long, from 5 s up to six hours. The test is `a_primary_that_alone_cannot_feed_a_member…`.

**Cost.** Such a fault still stalls its group three times in the first minute, then after five minutes, and so on. A new leader starts afresh. Leads may be uneven for that long.

## gateway4-4: a proxy could hide that an NVMe host takes events

A host was [pinged](guests-8b-a-proxy-hides-a-death.md) only once its first request for an event had come. Linux sends that in the background, so a proxy could hold it while it passed on a dead host's write.

**Fix.** A host counts as one that can be pinged from when it chooses its events, which Linux does before any I/O. The test is `nor_if_the_proxy_holds_the_hosts_first_request_for_an_event`.

**Cost.** A host that chooses events and never asks for one must reconnect to write after another client has come.

## gateway4-5: an NVMe host with Linux's defaults lost its disk in a long stall

[Holding a host](vms-7-a-stall-used-up-the-retries.md) used up its sixty attempts to connect, where with multipath it had waited for ever. And a host that came back days later was still held for the old stall.

**Fix.** A host that rests for 7 s or more between attempts is let in at the fiftieth, which resets its count. One that has been away for ten minutes is not held. The rule has unit tests in `nvme/stalls.rs`; no real host was stalled for an hour.

**Cost.** Without multipath such a host spends one of its five retries each time, so it gets an error after about four hours. It was one hour, and three minutes at first. A host that is connected as the documents say waits for ever.
One with `--reconnect-delay 1` alone still gives up after 600 attempts, which is over seven hours.

**Attacked.** All five changes were read independently, and no flaw was found. Nothing new was run.
