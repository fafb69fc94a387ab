# core1-3: a catch-up destroyed the old copies for which it had no room to keep notes

**Found by** the independent check of the core at 62589170.

**How it showed.** Two members lost their checksums while the third was away. It returned with all 8,192 blocks, and `accept-old` could save only 1,919.

**Cause.** A store that had no room for a note said nothing, and the catch-up marked the blocks all the same.

**Fix.** The store now says so. The catch-up leaves those blocks as they are, shows them to nobody but `accept-old`, and sets the chunk aside until they have been written.

**Tests.** `old_copies::more_blocks_than_a_store_has_room_to_keep_can_all_be_accepted`, in the simulator.

**Cost.** The group stays on two members until those blocks have been accepted or overwritten.

**The rest.** A group that takes no writes until this copy is complete cannot accept anything either, so there the blocks were still given up. From format 9 on no note is needed: the mark itself keeps
27 bits of the old checksum beside a tag of 36 (`store/src/veil.rs`). So nothing is set aside, and that cost is gone. `old_copies::so_they_can_if_the_group_takes_no_writes_…` lost block 1,920 before that.

We first meant to leave the checksums alone and note the withheld ranges. That room is bounded too, and any read that overlooked the note would serve old bytes, whereas no bytes match a veil.
The price is that a rotten old copy passes `accept-old` once in 2^27.
