# mends16-3: a restore freed a kept parent

**Found by** [an attempt to break the fix](../checks/mends16.md) of [rescue-12](rescue-12-a-merge-hid-the-last-good-copy.md).

**How it showed.** A clone was flattened while a node was away, its parent was deleted, and a block rotted on both new copies. After a restore from a backup that preceded the flattening, the block was lost for good.

**Cause.** A flattening kept the parent before it called `finish_flattening`, and a restore called only that.

**Fix.** `finish_flattening` itself keeps the parent. In a restore it goes by the format of the disks, since the backup may also precede `upgrade finish`.

**Tests.** `a_flattening_that_is_made_again_keeps_the_parent_whatever_the_backup_knows` failed without the fix. The script `rescue/a-restore-frees-a-kept-parent.py` now passes.

**Cost.** The nodes do not know whether a flattening gave up lost blocks. So a restore keeps that one's parent too, until those blocks are overwritten.
A parent that had been freed already is kept in name only, and nothing is taken from it without the lost block's checksum.
