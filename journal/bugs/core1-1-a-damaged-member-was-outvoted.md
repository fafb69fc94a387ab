# core1-1: one rotten bit on the only honest disk let two old disks win

**Found by** the independent check of the core at 62589170.

**How it showed.** In a power cut two disks forgot eight writes, and one bit rotted in the third's journal, just before them. The old bytes were served.

**Cause.** Replay stopped at the damage, so the honest member reported a commit point from before those writes, and showed nobody up. Damage to its image left it with none at all.

**Fix.** A damaged store now keeps each group's highest commit point that its logs or any later batch can show, as an unfinished copy. Peering then finds the old disks stale, and the group waits for a salvage.
To treat every damaged member as absent would have needed an operator after each power cut that damages a store.

**Tests.** `a_damaged_store_still_knows_what_was_committed_beyond_the_damage`, in the store. A copy with a damaged image is now `Unfinished` and not `Incomplete`, which changed one assertion.

**The rest.** That fix missed a write whose own batch had rotted, or whose commit the disk had yet to record, and it replayed nothing beyond the damage.
Replay now goes on past rot in tenants' bytes, and a stale copy's tail can win a peering that has no witness. See [reaches](../reaches.md).

The last two stories in the simulator's `rot`, and `rot_in_a_tenants_bytes_in_the_journal_costs_no_other_block` in the store, test that. All three failed before the fix, but the stories' set-up was corrected afterwards.
`a_damaged_batch_is_told_from_a_torn_end` demanded the overwritten bytes of a block whose write had rotted, and now demands that it reads as damaged.

**A stale member that went down again.** The monitors dropped it without a witness, and peering waited for it only while it was a learner, so the two old disks won after all.
From format 9 on, a group with no witness names it as a learner, alive or not, as it does its former member. `rot::the_third_is_waited_for_if_it_goes_down_again_…` tests that.
It costs a `declare-lost` if such a node dies, and the other two lose power before the group has a third member.

**A wrong bit in a batch's header or records.** Their CRCs locate it, so replay now mends it and goes on, if a later batch vouches for this one. The store still counts as damaged.
`nor_does_any_one_bit_of_a_batchs_header_or_records` takes the place of the test that was expected to fail, and tries 472 bits. `a_damaged_store_still_knows_…` now flips two, so that replay still stops.

**Still open.** Nothing is replayed past a batch that has lost more, as to a bad sector. The loss is noticed, and only a salvage accepts it. `nor_does_the_loss_of_their_whole_sector` is expected to fail.
That batch's own writes are on no disk, so no recovery can have them. To apply the later ones without them would give a guest writes without those that it had flushed before, and the batch may have freed or taken any extent.
Only a second copy of every batch's records would help. That would be a new journal, and has not been built.
