# core1-1: one rotten bit on the only honest disk let two old disks win

**Found by** the independent check of the core at 62589170.

**How it showed.** In a power cut two disks forgot eight writes, and one bit rotted in the third's journal, just before them. The old bytes were served.

**Cause.** Replay stopped at the damage, so the honest member reported a commit point from before those writes, and showed nobody up. Damage to its image left it with none at all.

**Fix.** A damaged store now keeps each group's highest commit point that its logs or any later batch can show, as an unfinished copy. Peering then finds the old disks stale, and the group waits for a salvage.
To treat every damaged member as absent would have needed an operator after each power cut that damages a store.

**Tests.** `a_damaged_store_still_knows_what_was_committed_beyond_the_damage`, in the store. A copy with a damaged image is now `Unfinished` and not `Incomplete`, which changed one assertion.

**Still open.** The loss is noticed, but the writes beyond the damage are not replayed. A write is not missed at all if its own batch has rotted, or if that disk had yet to record its commit.
A batch in which only a tenant's bytes have rotted could be replayed without them, as a large entry is. That needs a checkpoint that can hold a small entry without its bytes.
