# Are the changed tests and promises as strict as before?

A model that had changed none of them compared 62589170 with eb88b0eb, by reading alone. Nothing was run, and the scripts of known issues were left out.

| What | How it differs | What would restore it |
|---|---|---|
| The guarantee against replaced VMs | **It is weaker in three places.** It now assumes an attachment for NBD on TCP to a shared volume, even through two gateways. It assumes that no other image of a domain is written during a save. Without libvirt's hook, it requires that a failed migration's target be detached before its source stops. | Refuse the write in each case. Until then each is an open bug. The known issues list all three, and argue that none can be told from rightful use. None has a test that is expected to fail. |
| P120, the first guarantee and two tests in `identity` | They promise less service. A group that is left on one machine takes no writes, and the tests demand that wait. | Nothing should, since the old demand broke P14. |
| X36, `a_guest_migrates_away_from_a_dead_gateway…` and the other tests of a hand-over | They promise less service. A target writes only after its source has let go or an operator has acted, so leaving a dead gateway needs `volume confirm`. Five tests in the quorum's `attachments` changed to match. | Only another way to report the source's departure would. The changelog records the cost. |
| The migration back in Cinder's `moves.py` | It was weaker. The source was detached before the target wrote, so the refusal of its late write tested only the detach. | That has been done: the NVMe target's write begins first, and must not land before the detach. |
| `the_true_state_can_be_put_back…` and `it_can_once_that_node_has_a_blank_disk` | **They are weaker.** They sleep for 5 s where they waited for the node to serve, and do not check whether it did. The second now passes without its wipe, so it no longer tests that remedy. | This has been done. They assert that no early node has served, and the wipe is tested on two that an operator has let in. |
| The sabotage `mirror-is-refused.patch` | **It is weaker.** It also pretends that the source has closed, which is easier to notice. The seeds need not notice a mirror that is held and never refused. | A real test notices. With only the refusal removed, `qemus_mirror_of_a_volume_onto_itself_fails…` had not ended after 90 s, where it passes in 42 s. The simulator still has no such scenario. |
| The simulator's history checker | **It is slightly weaker.** It excuses a late write from a migration's other side that was fenced between the asking and the answer of an open. The opener's own gateway is checked as before. | Have the open wait for those writes too, and remove `raced`. |
| `a_disk_that_garbles_every_page_under_load…` | **Its fault is milder.** The label now reads right, so this load no longer meets a disk that garbles everything. | Little is missing. The new `no_page_is_given_up_while_the_label_is_wrong_too` plays that case and demands the data, but lets the store become faulty. |
| `a_host_that_has_died_with_writes_waiting…` and `so_does_deleting_it_while_the_nodes_are_down` | They no longer demand that a deletion reports success with every node down. The first leaves one node up, and checks that the write still waits. The second accepts the error "has been carried out", and still demands the room. | Nothing should, since a restore could undo such a deletion. |
| The scenario `restore` and `an_old_backup_finds_data…` | They run `volume forget-guests` before they use a lost volume's name again. Their checks of data are the same. | Nothing should. They could first assert the refusal. |
| `a_dead_gateway_delays…`, `the_loss_is_noticed…`, `a_relay_that_is_forged…`, `a_leader_that_a_node_has_stopped…` and two tests in `deposits` | They now include a setting, an order, a restart or a mended cut before service resumes. Their checks of data are the same. | Nothing should, since the old service could give wrong data. |
| `forgotten::and_its_reload` | It reloads with two other nodes up. With every node down, a new test demands a refusal and that the proofs survive. | A gateway would have to reload before nodes have vouched for the monitors. |

The rest are as strict or stricter. `explain::a_history_outlives…` now ignores a cause only where the median has moved past that sample, and `full::but_it_keeps_a_write…` plays both orders, which answers the earlier objections to both. Five expected failures in the simulator's `forgotten` and `deposits` must now pass. The VM seeds forbid every write of a mirror or a stranded target, and migrate replaced VMs too; they and the snapshot seeds take a refusal as final. The tests of bars, `a_holder_keeps_one_export…`, `a_grant_says_when…`, `containers`, `deploy.sh` and Cinder's `life.py` demand more. `a_block_is_unreadable_only…` with its new neighbour, `nor_does_a_reminder_that_is_forged…`, `a_damaged_image_keeps_the_data…`, the store's test of an unknown version, `turncoat`, `interrupted`, `rolling`, the upgrades' `power_cuts`, `next-release.patch` and the unit tests in `replay.rs`, `marker.rs`, `groups.rs` and `used.rs` demand as much as before. The other five sabotage patches make the same mutations. The security page, X2 and the guarantee about forgotten writes promise more, although `gateway declare-lost` is a sixth order that gives the last one up. The guarantee against replaced VMs has also dropped its assumptions about an image's file time and `attach --migrating`, and asks for an attachment on one gateway only with NBD on TCP.

## Since then, for hand-overs

- `moves.py` begins the target's write before the detach, and checks that it has not landed.
- `mirror-fails.patch` removes only the refusal of a mirror.
- The script of record-2 fails if the target's write waits or is refused.
- A failed migration's source may be stopped, and NBD on TCP needs an attachment only where two clients share an address or a tunnel. What is left of both has tests that are expected to fail.
- X36 no longer excuses any lost write, as it did at 62589170. It promises less service, because [no rule can give both](../source-lets-go.md#a-close-is-no-proof).
- The history checker still has `raced`.
