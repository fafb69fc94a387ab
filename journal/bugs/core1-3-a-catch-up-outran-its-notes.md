# core1-3: a catch-up destroyed the old copies for which it had no room to keep notes

**Found by** the independent check of the core at 62589170.

**How it showed.** Two members lost their checksums while the third was away. It returned with all 8,192 blocks, and `accept-old` could save only 1,919.

**Cause.** A store that had no room for a note said nothing, and the catch-up marked the blocks all the same.

**Fix.** The store now says so. The catch-up leaves those blocks as they are, shows them to nobody but `accept-old`, and sets the chunk aside until they have been written.

**Tests.** `old_copies::more_blocks_than_a_store_has_room_to_keep_can_all_be_accepted`, in the simulator.

**Cost.** The group stays on two members until those blocks have been accepted or overwritten.

**Still open.** A group that takes no writes until this copy is complete cannot accept anything either, so there the blocks are still marked. And holes for which there was no room cannot be accepted, since a chunk that is set aside cannot tell them from blocks that it never had.
