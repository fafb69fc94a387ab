# Are the tests that changed with pools, crews and stops still as strict as before?

A model that wrote none of the code compared 2634415c with d4d0a464. This follows [the sixth comparison](changed-tests-6.md). It was done by reading, and nothing was run.

No limit or seed has been eased, and one test was replaced. `crates/verify` and the pins of formats 8 and 9 have not changed. Two promises have become weaker, and five things cover less than they should. Paths are under `crates/`.

Both promises have since been mended, the sentences rewritten, and three of the checks made stricter. A final check that every resting group can peer, and stories that rest, are still to do.
The verdicts without isolation have no test.

## Promises that have become weaker

| Where | The steps | The fix |
|---|---|---|
| `monitor/src/planner/rebuild.rs:88`, and `state/members/nodes.rs:383`. We are sure. | Cut a healthy node off from its peers, but not from the monitors, for `rebuild-after`. It is now sidelined so that it can be rebuilt, and that adds to `times_sidelined`. P61 says that no cut does, and P60 that no healthy node's does. | In `sideline`, count nothing if `self.map.has_format_10() && reason == NodeStatus::LEFT_OUT`. P60 still needs X39 below. |
| `monitor/src/leader/fleet/liveness.rs:370`. We are sure of the code, and the waits are computed. | In a fleet of 256 nodes, set `isolation off` and pause a rack of a twelfth or more. Its verdicts wait 10 s, on the ground that it has leaves meanwhile. But `health/stops.rs:217` grants none without isolation, so its groups' writes wait that long. For one node it is 0.8 s, where it was 0.17. | Add `&& world.state.map.settings.isolation` to that condition. |

## What covers less

| What | How it differs | To restore it |
|---|---|---|
| `sim/tests/promise_five.rs:68` | It lost its mark as own-7 after passing on one draw. [It has since given 2.01](../stops.md#what-is-left), and 2.17 with the next seed. So the bug is open, the test fails, and no test of own-7 is expected to fail, though P8 says that one is. | Give it `should_panic = "known issue own-7"` and that message again. Demand under 2 of seeds 0 and 1, so that a lucky draw does not pass for a cure. |
| `sim/src/check/copies.rs:114` | It hides no loss in seed 72500000042, as far as reading can show. `choose_members` gives a lone copy a stale second member on purpose. The survivor is always checked, and the excuse ends if it leaves the group. But the excuse also holds as a write is acknowledged (line 42), so a write on the survivor alone would pass until the round ends. The seed failed at a map. | Pass the survivor to `check_members` as an argument, from `after_map` alone. Line 42 passes `None`. |
| `Node::is_active`, and so `is_clean` | A resting member counts as active without having peered. A round's last reads wake nobody, so a seed can end with a group that could never peer again. The replicas are still compared, and a later round's writes would find it. | In one seed in twenty, run for 61 s after the last round. Then demand that each primary has committed in its group's interval, as `unpeered` in `resting.rs` does. |
| `node/src/group/rest.rs:65` | A cluster of one group never rests, and no reason is given. Every `Script` has one group. So the staged races of leaves, peering and markers are as strict as they were, but none meets the rule that real clusters follow. Only the seeds and the tests with many groups do. | Say so beside that line. Then stage the races of `leaves.rs` on two groups as well. |
| k-64's test in `vouching.rs` | The new test rightly demands that a setting and a drain are not confirmed. But `isolation` and others still are, and nothing shows that any more. | Keep the old body beside it, with `Setting::Isolation(false)` and its `should_panic`. |

## What held

| What | How it differs | Verdict |
|---|---|---|
| `world/lost.rs` | A lost guest belongs to a gateway, and not to a lane. | We agree. P115 speaks of gateways, and a write through another lane of the same one is not "elsewhere". |
| `check/maps.rs` | A plain group may have one dead node, in format 10, if that is the member that is out. | It is the new rule, exactly. Every acting member must still be up. |
| `check/returns.rs`, `check/pairs.rs` | The new way of listing also makes a return dear. Groups of every pool are followed. | They are as strict. |
| `check/disks.rs` | The audit skips a moved volume's earlier writes, even once it is flat. | Only seeds with pools move volumes, and their reads are still checked. |
| Four fixtures that cut `Stragglers` | They already cut the other reports of slowness, to stage their races. | They are as strict. |
| `a_leave_that_a_boot_or_an_order_ends…` | Its boot has no marker, since a proved boot now keeps the leave. A new test has that case. | It is as strict. |
| The transcripts in `membership` and `peering` | Two appends change places, and a tail is pulled from the other member that has it. Every answer is the same. | They are as strict. |
| `order_unconfirmed`, in three tests | It demands a second with no answer. It does not show that the order was applied, and only the test in `layers.rs` goes on to show that. | They demand what they did. The other two should look at the setting or the node afterwards. |
| The disks `Fast` and `Flash` | They serve in turn, with the same latencies and limits. | They are no faster, and no test's limit has moved. |
| The transport's rig, and the test of narrowness | The rig has flows, and asserts what a firewall would pass. The verdict comes with the next acknowledgement, and the counts are still one and none. | They are as strict. |
| `commands.rs`, `up.rs` | One gives an order that can still be confirmed. The other skips a draft that was renamed as it looked. | They are as strict. |
| `two-qemus…` | Its container drops `trust-loopback`. It has two more cases. | It is stricter. |
| recall-1's test | It must now pass, in format 10. Its neighbour runs both formats. | It is stricter. |
| The older sabotage patches | They follow the code, and break the same rules. Four are new. | They are as strict. |
| What the sixth comparison left | Restores, sharers and saves run in both formats. The five scenarios, the comparison with format 7, the pacer's figures and core4-4's script are back. | All six are restored. |
| `trust.rs`, `watch.rs`, `keys.rs` and two scripts in `field/`, from before 2634415c | They send valid requests, make a backup, and read an export's name from JSON. A reader may list a volume's backups, and is still refused the monitors' own. | They are as strict. |
| The test of `keep`, from before 2634415c | After a wrong clock it expects one backup more to stay. It also demands that overlapping runs leave the newest, which the old code would fail. | We agree. |

## Sentences that have become false

| Where | It says | It should say |
|---|---|---|
| README, line 75 | "That fleet now starts by itself on one machine, but the loss of a rack stalls it for seconds, and a start after a power cut can take minutes" | "That fleet starts by itself, but on 128 machines it has collapsed at 250,000 requests a second. The loss of a rack stalls it for over a second, and a start after a power cut takes about a minute" |
| README, line 62 | "(k-60, k-63b, fronts2-4, fronts5-5)" | "(k-60, k-63b)". The other two now need a gateway that is told to trust, so they go into the line above. |
| README, line 8 | "with a libvirt hook and a Cinder driver" | "with a libvirt hook and drivers for Cinder and Kubernetes" |
| P85 | "Only an admin changes anything." | "Only an admin changes anything, except that a driver manages the volumes with its prefix." |
| P99 | "with blocks as they were written" | "with blocks as they were written unless the drive is encrypted" |
| P62 | "at once after a lag" | It stays, with X40. |
| P29 | "From beyond loopback a bare name is read-only, unless `trust-bare-names` is on." | Add after the next sentence: "On loopback it is read-only for a client whose process the gateway cannot see, unless that setting or `trust-loopback` is on." |
| The promises' preface | "Seven rows have been narrowed", and its list | "Nine rows", and add "P85 for drivers, P99 for encrypted drives". |
| k-66 | "knows the key for passes, so together with any gateway's credential it reaches every volume" | "knows its pool's key for passes, so together with any gateway's credential it reaches every volume of that pool" |
| k-80 | "the loss of a rack has made requests wait 10 s" | "the loss of a rack has made requests wait 1.4 s, in one run", with a link to `journal/resting.md` |
| What is missing, under Scale | "The leading monitor fills its core first, and healthy nodes are then sidelined." | "On separate machines the leading monitor's machine fills with packets first, and healthy nodes are then found down." |

The table of exceptions needs these rows.

| id | the exception | source | narrows |
|---|---|---|---|
| X39 | Added later: a node that the monitors hear, but that its peers cannot reach, is sidelined after `rebuild-after`, and waits for `node readmit`. | runbook | P60, P62 |
| X40 | Added later: a host that keeps stopping is held out for 8 s at a time, though it may have recovered. | gray-failure | P62 |
| X41 | Added later: from 256 nodes up, a silent node shows as `down` only after 0.8 s, or after 10 s once a twelfth of the fleet is down or silent. Until then it is on leave. | monitor | P35, P66 |
| X42 | Added later: with pools, the shares of X21 are counted in each pool. | pools | P41, P47 |

No sentence of these three pages gives the time of a verdict, so X41 only adds to them.
