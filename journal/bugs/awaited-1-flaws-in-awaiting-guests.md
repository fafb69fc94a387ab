# awaited-1, awaited-2, awaited-3, awaited-4, awaited-5, awaited-6: flaws in awaiting and in shutting out guests

An independent tester found these with real guests, while trying to break the fixes of [clients-2](clients-2-a-waiting-guest-looked-closed.md) and [clients-6](clients-6-a-replaced-guest-came-back.md).

| id | how it showed | cause | fix | test |
| --- | --- | --- | --- | --- |
| awaited-4 | After a restore of the monitors, a replaced vhost guest's old write landed on its successor's again. | The volume's revision went back to the backup's, below the one that the guest's keeper remembered. | A restore makes revisions leap, as it does epochs. | `a_volumes_revision_does_not_go_back` |
| awaited-3 | An increment was imported under a guest that waited for its gateway, which then read the stream's data. | An import was not among the orders that an awaited name refuses. | Now it is. | `no_increment_is_imported_under_an_awaited_guest` |
| awaited-2 | A snapshot's name could not be used again, and `forget-guests`, which the refusal named, was refused while the volume's VM ran. | The order needs silent holders to be ended, but was refused for live ones too. | It only waits for the silent. | `a_snapshots_readers_are_forgotten_though_its_volume_is_in_use` |
| awaited-5 | [clients-5](clients-5-a-source-was-locked-out.md) still happened if the source's gateway had stopped in good order, and the target's was then reloaded. | For that instant only the target seemed silent, so the shorter limit applied. | It applies only once the target has itself been silent for that long. | `so_is_one_that_has_stopped_though_the_targets_gateway_is_reloaded` |
| awaited-6 | If the source had closed the volume and the target then died, it stayed shared for ten minutes, not one. Another independent tester found it. | The first fix of awaited-5 applied the shorter limit only while every source was live. | As above. | `but_not_once_the_target_has_been_silent_for_a_minute` |

Each test fails without its fix, and the testers' five scripts now pass. They cost nothing. A restore still forgets the takeovers and awaited names since its backup, as the runbook now says.

## awaited-5 and awaited-6 lost their timers

Both came from guessing, by two limits and a list of sources, when a migration's sharing was over. A migration now has [two attachments](../attachments.md), and
its source keeps the volume until the target's guest writes or the source is released. `a_migration_waits_for_either_side_however_long_and_however_often_they_restart` replaces their tests.
With the old limits a source lost its place after ten minutes.

## awaited-1

**How it shows.** A vhost guest's gateway dies. A client asks another gateway for the volume, and that one dies too while the first one's lease is waited out. The monitors grant it the volume all the same, and when it is ended they must
assume that it has written. So the guest is shut out, and its VM must be restarted. No data is harmed. The fix of clients-6 caused this, and stays, since that bug lost data.

**Fix.** To ask for a volume now ends nobody. A guest loses its volume only to a forced attachment, or to a first write, which the monitors hear of before it is sent.
A gateway that died while it waited has sent none.

**Test.** `a_domain_on_a_silent_gateway_keeps_its_volume_from_a_look_and_from_a_write`, and for a guest with no attachment `a_gateway_that_died_while_it_waited_for_a_volume_has_not_taken_it`, which was expected to fail until then.
