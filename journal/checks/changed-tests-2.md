# Are the changed tests and promises still as strict as before?

A model that had changed none of them compared 26b0c632 with 077f8b46, by reading alone. Nothing was run. This follows [the first comparison](changed-tests.md), and includes the scripts of known issues.

| What | How it differs | What would restore it |
|---|---|---|
| The guarantee against replaced VMs | **It is weaker in one case, and stronger in most.** It assumes an attachment whenever both clients use NBD from the same other machine. That now includes a private volume through two gateways, which was covered before and which X32 still covers. | Add "and one gateway or a shared volume". |
| The same guarantee's trust in operators | **It is weaker with libvirt's hook, and stronger without.** Whoever detaches a migration's source is assumed to be right, hook or not. A failed migration's source may now be stopped. At 62589170 neither was assumed. | Limit the assumption to migrations without the hook, if that is true. The rest is k-60, whose test is expected to fail. |
| The hand-over's table in `attachments.md`, `a_migrations_first_write_waits…` and `a_source_that_has_lost_its_connection…` | They promise less service. A close no longer frees the target if the source has written since that was attached. The first test now writes before the attach, and the second, which has been renamed, demands the wait. | Nothing should, since the old demand [lost writes](../source-lets-go.md#a-close-is-no-proof) after a failed migration. |
| The scenario `one-side-writes` | **It is weaker.** It detaches the source before the target's write lands, so the refusal of the source's export afterwards tests only the detach. | Little is missing, since `a_migrations_first_write_waits…` still checks that refusal with no detach. The scenario could also play a source that writes nothing after the attach. |
| P29 | **It promises less service.** An older connection on loopback may now be closed too, once a client has come from another user, control group or machine. The row still says "for no other bare name". | Nothing should, since P28 needs it. The row should not contradict itself. |
| `a_volume_is_not_shared_during_a_migration` | **It is weaker.** Under its new name it has a doubted target in both formats. We found no test left of the refusal for an ordinary target in format 8, which is the whole fix of record-2 there, nor of that for a domain's target. | Assert the refusal in format 8 before the doubt is raised, and in both formats for a domain's target. |
| The checker in `review/histories.rs` | **It is weaker.** It lets sharing free a target, which is intended, but it asks the product's own `may_share` which targets those are. If that wrongly admitted a domain or a stale target, this check would agree. | Spell the conditions out in the checker. |
| `forgotten::and_its_reload` | **Its fault is milder.** The two bystanders keep their power and their disks, so no gateway is reloaded successfully after a power cut of every node. Its check is the same. | Cut all power again, on a layout where all but one failure domain can return before the loss shows. The monitors now wait for that many. |
| The deleted script of core1-1 | **One case has gone.** The new stories in `rot` have two disks forget. Neither plays `pair`, in which one member is dead and only one disk forgets. | Bring the script back with both rows as `never`, or add that story. |
| The deleted scripts of core1-3, core1-5, core1-6, core1-7, rescue-8 and mends5-5 | **Their successors must pass, but see less.** They run in the simulator and not on real processes. They do not check the exit status of `health` (rescue-8), lose blocks in two unrelated volumes (core1-5), or read the flattened clone, whose chunks are only counted (mends5-5). | Bring the scripts back as `never`. |
| The deleted scripts of daily-1 and daily-2 | **Their successors must pass, but see less.** They count the rebuilds in the monitors' state. No tenant writes, so nothing looks for ENOSPC. | Bring the scripts back as `never`. |
| The deleted scripts of busy-1, busy-3 and busy-4 | **Their successors must pass, but see less.** They check the choice of learners, and that one stops copying. The scripts bounded the bytes that were copied, or p99, on real processes, although as `sometimes` they could not fail the suite. | Bring the scripts back, so that those bounds can be measured again. |

The rest are as strict or stricter. No row of `scripts.txt` that remains has been relaxed: each that changed must now pass, but for the `shrunk` half of tools1-7, which is still expected to fail. The scripts of disks-6, record-2 and mends3-5 demand more, and the last no longer passes on a mere refusal. The script of k-24 has become a test on real processes that also writes. The restores in `deploy`, Cinder's `moves.py`, the scenario `flipped-thrice`, `a_snapshot_waits_for_the_writes…`, `a_refused_promotion…` and `a_tail_that_differs…` demand more, and `copy_before_writes` no longer waits for a steady map. `a_damaged_batch_is_told…`, `a_daemon_that_cannot_save_its_credential…` and `a_salvage_goes_on_from_the_node…`, with its new neighbour, demand another exact result, which is the safer one. `a_new_boot_of_its_machine…` waits out the 5 s that now keep a gateway's twin away, and `a_copy_is_not_caught_up…` loses a marker to keep its set-up; their checks are the same. The stories in `monitors` and `vouching` no longer wait for a confirmation that nodes in the dark cannot give, and `a_leader_that_a_node_has_stopped…` rightly tells the checker that epochs will be used again. The upgrades' `power_cuts` has four nodes vouch where two did. The three changed transcripts differ only in their learners and the order of catch-ups, and show the same reads. All seven changed sabotage patches remove the same rules. `marker-convicts` and `restarted-node-waits` name other stories, and the latter's asserts the rule itself, although the simulator's page still lists "a wrong read" for it. `bars`, `nvme_waits`, `reload_storm`, `rolling`, `turncoat`, `merges`, `old_copies`, `scrubs`, the store's workload, the unit test in `wait.rs` and the earlier VM seeds were only rearranged or extended, and only the pins of format 9 have changed. X3, X20, X32 and the guarantee about monitors that go back excuse less, although a new leader may now wait for all but one failure domain. Of P1 to P136, only P29 and P120 differ from 62589170, and the first comparison covers P120.
