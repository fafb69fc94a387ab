# store-6: once sparse disks had filled their file system, deleting a volume freed nothing

**How it showed.** Three sparse disks shared a small file system, and one volume filled it. Minutes after that volume had been deleted, nothing was free and every group was stalled.

**Cause.** An extent is discarded only after a checkpoint has recorded that it is free. The checkpoint needs space, so each revival of the store failed within milliseconds.

**Fix.** Giving space back now needs no write (`store/src/recover/shed.rs`). The store is recovered from what the disk durably holds, and every extent that is unused or
holds a deleted volume is discarded. A node does that before it revives a disk that lacked space, at once when the map names a new deletion, and at a start if the disk has no space to be opened in.
A store whose index is damaged sheds nothing, since it cannot tell what is unused.

The report suggested keeping a reserve allocated. That would cost every sparse disk its journal, logs and image from the start, and other programs could still take the space that is given back.

**Tests.** `operators/sparse.rs` deletes the volume with the nodes up, and with them down. Both fail without the fix.
`deleted_volumes_and_trimmed_segments_are_shed…` checks which extents go. The reproducer now finds the space free.

**Cost.** A revival after a lack of space reads the store twice. The monitors' answer to a starting node names the deleted volumes.

Writes and trims still wait while the file system is full, since they must be journalled. They used to keep their volume from being deleted, which is [mended too](store-6-writes-that-outlive-their-guest.md).

**Attacked.** `shedding_after_a_torn_write…` sheds 200 random stores after a power cut in mid-write, cuts the power again, and compares each with a twin that was not shed. Other volumes read the same.
The shed volume, which an old backup of the monitors could bring back, reads as it did or as damaged, and never as other bytes.
