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

**Still open.** Nothing is replayed past a batch whose header or records have rotted, since it may have freed or taken any extent. The loss is noticed, and only a salvage accepts it.
The monitors drop a stale member without a witness, and peering then waits for it only while it is a learner.
