# A lag as one fact about a node

## The problem

At 7c67ab9b a lag was planned group by group, three times over: when the node was dropped, when it was wanted and promoted, and when it led again. Each time, about 130 groups were planned,
signed and published, and each primary then reported its group. With 1,500 nodes, one lag and its return cost the leading monitor 29 to 67 ms and 4,100 messages. The target's fleet may have 75 to 300 in a second.

[leaves.md](../docs/internals/leaves.md) describes what replaced that. It was built from a randomized model of one group, which had 25 rules. This page tells where the product left the model, and why.

## Where the derived roles live

| option | verdict |
| --- | --- |
| Derive a group's roles whenever they are read. | Not built. Every request would look up three leaves, and every reader of `acting` would change. One that was missed would count a member that is out as a current copy. |
| **Derive them when the fact is applied, in place,** through an index of each node's groups. | Chosen. No reader changed, and none can see the lineup. Each process pays for each fact, and 24 bytes more for each group, and the index. |

The planner sees only derived roles too. It pins a plain group, plans it by the old rules, and throws the pin away if nothing has changed. So there is one planner, and no list of harmless commands to keep right.

An entry's leaves and returns are applied after all its other commands. Otherwise a leave could put a node out in favour of two that the same entry finds dead. All its returns are judged before any is applied, or two of one group would always pin it.

## Where the simulator overruled the model

Both trials have the old detector and the old scheduler. In the first, six nodes are offered twice what they can serve, and up to five lag at once; the figure is a modest tenant's median wait, over 256 seeds.
In the second, one node of nine loses a packet in a hundred; the figure is the share of requests that are late, as the mean of 16 seeds. Each row adds to the one above, unless it is in brackets.

| | overload: seeds over 200 ms; the worst | lossy link: late; seeds whose p99 doubled |
| --- | --- | --- |
| lags planned group by group | 0; 192 ms | 0.28%; 0 |
| leaves as modelled | 8; 1,267 ms | 0.42%; 3 |
| a prompt is repeated after 250 ms and not 20, and a consent only when asked for | 3; 1,001 ms | 0.42%; 3 |
| (the member that has gone longest without a fact leads) | at least 7; 1,417 ms | 0.29%; 0 |
| an interval only where roles change, and the unsteady wait to lead | 1; 396 ms | 0.34%; 0 |
| **a new feed does not cause a second prompt** | **0; 192 ms** | **0.33%; 0** |

The two changes of the fifth row were measured only together. The fourth row shows that who leads is what matters on the lossy link, and does not help in the overload.

**An interval for every fact was too many.** In the model, a group's interval is the latest fact about any member. When several nodes of a small cluster lag, each fact then ends every group's peering and every consent.
A node that had recovered after 20 ms came back after 800. Now a fact begins an interval only where it changes the acting set, or is about the member that is out. The price is that an interval is no longer a function of the
present map, so whole maps carry it. That became possible once a signature covered the chain of steps and not the map. The model, changed in the same way, passed 200,000 histories.

**A node that lags again and again should not lead.** In the model it leads again the moment that it is back, so we deleted the calm that it used to wait for. That was a wrong guess: a gateway's packets to a lossy primary are lost too.
Letting the longest-untouched member lead needs no third fact, but a node that had lagged once would never lead again. So a second leave within 5 s marks a node as unsteady, and one more fact lifts that. A lone lag is still two facts.

**Asking often made an overloaded node slower.** The model repeats a prompt every few ticks, and its nodes have no queue. The transport already resends, so a repeat is only a last resort.

## What the model left out

| | what was done |
| --- | --- |
| splits | Both children keep the lineup and begin an interval, so a return from before the split pins them. |
| restores, removals, `isolation off`, boots | Each closes leaves by one function, which pins first. |
| salvage | A group that needs it has doubts or lost members, so it is not plain. |
| failure domains | A new label plans its node's groups, since two members may now share a domain. |
| cuts, slow paths, a sidelined learner | Such a group is not plain, and each leave plans it. With five sidelined nodes of 1,500 that is about one group for each leave (computed). |
| space | A primary spends its advance of segments on a node that is out, and asks for a quota only once half of that has gone. |
| format 7 | Its lags are forgotten. Its groups already lack their laggards, and none is plain until it has been planned again. |
| snapshots | They wait until every member has the map of its group's interval, and leaves can begin intervals faster than heartbeats come. It now suffices that the whole lineup has the fence. |
| reports | One counts until the monitors plan another interval. So a group that two leaves hold up shows as stalled only after a second. |
| a slow verdict of death | A group whose only other live member has been on leave for 300 ms recruits at once, as an emergency. |

## Where each rule is shown

A name is a patch in `crates/sim/sabotage`, each of which was seen to fail its story. A test is in `monitor/src/state/tests/leaves.rs` or `sim/tests/protocol/leaves.rs`.

| rule | shown by |
| --- | --- |
| 1. only a group with no other trouble is plain | `plain-needs-live-members`, `plain-needs-no-doubts`; tests `nobody_goes_out_…` |
| 2. a group that becomes plain keeps one acting set in an interval | `a_group_whose_doubts_are_lifted_…` |
| 3. the oldest leave goes out | `oldest-leave-goes-out`, `second-leave-keeps-age`; `of_two_leaves_in_one_entry_…` |
| 4. everything is compared with the derived interval | there is no other to compare with; `a_promotion_from_before_a_leave_is_ignored` |
| 5. a group of two is plain too | `leaves_plan_nothing_in_a_group_of_two` |
| 6. pin before closing | `pin-before-closing` |
| 7. a pin begins an interval, and an idle command pins nothing | `pin-begins-interval`; `a_command_that_changes_nothing_pins_nothing` |
| 8. a pin records the former member | `pin-records-former`; `every_pin_remembers_…` |
| 9. the planner's thread proposes facts | no command can carry an acting set; the sidelining in `every_pin_remembers_…` |
| 11. a drop is never undone | `a_leave_is_not_undone_…`; `assert_plan_is_safe` |
| 12. a second leave frees the primaries | `second-leave-frees` |
| 14. a late leave is dropped | `a_leave_that_is_late_…`, `a_wish_whose_roll_call_is_out_of_date_is_dropped` |
| 15. only the primary consents | `consent-from-primary` |
| 16. a consent holds, and ends with its interval | `consent-holds`; `a_return_that_is_repeated_counts_no_consent_…` |
| 17. confirmed reads ask the returning node | `consent-makes-nominee` |
| 18. consent while the group is held up | `consent-while-held-up` |
| 19. a return is judged by the present roles | `back-compares-interval`; `a_node_that_another_has_put_out_…` |
| 20. a return is built afresh | `back-is-built-afresh` |
| 21. it is repeated until the map shows it | `a_return_is_repeated_until_the_map_shows_it` |
| 22. patience | `patience-from-half`, `patience-omits-pauses` |
| 23. a liar harms only its own groups | `only_the_primary_can_consent_…`, `a_return_names_no_map_to_come_…`, `a_node_pays_for_the_groups_that_it_has_pinned` |

`state/model.rs`, which tries every order of crashes and old disks on the real state machine, now has consents, second leaves and late returns. It loses the write without a consent, without comparing intervals, and without the primary's wait.
The seeds alone, within the first 150, caught nine of the thirteen patches that were tried on them. They missed `second-leave-frees`, `pin-records-former`, `consent-makes-nominee` and `consent-while-held-up`.
Leaves as modelled are commit 1d978fba, and bd647af5 is where they left the model.

## What it costs

**Every process pays for every fact,** and the groups that it names are seldom in the cache. `cargo run --example facts` times a leave and its return on 100 maps of 1,500 nodes in turn. These figures are from a
development build on a crowded machine, two runs each, so only their ratio means much.

| | for each process |
| --- | --- |
| as first written | 145 and 163 µs |
| each member's leave is looked up once (09ee3590, removed) | 149 and 156 µs |
| that, and the groups are fetched together first (kept) | 91 and 90 µs |

A node could skip the groups that it does not hold, since a planned change carries its interval. That was not built: a stray copy needs its group's interval in order to be released.

**The target was missed.** It was 1 ms of the ordering thread and 400 ms of all processes for each lag, with 1,500 nodes and 25 stalls a second. `bench/shape lags` on dffa5062, without LTO, gave 33 to 38 ms for the
ordering thread, 70 to 150 ms for the nodes and 910 to 960 ms for the gateways. The leader granted only 5 or 6 lags a second, and p99 was 1.1 to 1.2 s. 7c67ab9b was not run beside it.

Those figures divide all that the stalls cost among the few that got a leave, and the old detector still ran on the ordering thread, which the load alone had filled at times. Five a second is what `leader/steps.rs` admits while the leader is crowded or the
fleet is behind. Nothing was profiled, so what a leave itself costs at that size is not known, and nor is what the gateways were doing.

**It added code.** Outside tests, the map gained 312 lines, the node 257, the messages 84 and the monitor 284, with seven more constants. The old planning of a lag had to stay, for groups that are not plain.

## What is left

- The old detector's steps still limit leaves, and go with that detector. They go by the number of groups that are peering, which a leave no longer raises. So they admit about thirty leaves between two counts, however many are open.
- A host's nodes now come back from their leaves together, and not eight at a time. That was not measured.
