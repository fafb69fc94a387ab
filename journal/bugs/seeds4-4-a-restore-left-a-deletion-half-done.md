# seeds4-4: a restore left a deletion half done

**Found by** a search of 1,000 seeds that have snapshots and restore the monitors, on commit 8bbf1c97.

**How it showed.** Seeds 572900000468, 572900000545, 572900000676 and 572900000728 never converged. A group's members were at the same position, but only one or two of them held a chunk of some volume.

**Cause.** That volume had been made after the backup and deleted before the restore. Each node frees a deleted volume by itself, outside the group's log, and not all had done so on disk when they stopped.
The restore made again only the deletions of volumes that its backup knew. So the restored map did not call this one deleted, and the other nodes kept its chunks for ever.
It was a leak, and the check was right. Nothing was lost or read wrongly: the volume was in no catalogue, and its number is never given out again.

**Fix.** The restore marks a volume as deleted if some inventory has a chunk of it, some inventory knows of its deletion, and the restored state has no use for it. A volume that the backup merely does not know keeps its space, as before.

**Tests.** `a_volume_made_and_deleted_since_the_backup_is_freed_on_the_node_that_still_has_it` fails without the fix. `a_parent_that_the_restored_catalogue_keeps_is_not_freed` guards its limit.
With the fix on 8bbf1c97 the four seeds pass, and their traces are the same as before until after their last restore. Later commits draw those seeds differently.

**Cost.** The restored map has at most one more run of deleted numbers for each such volume. If every disk that freed the volume was too small to remember that, the leak remains.

**Wrong guesses.** The suspects were the changes that [keep a flattened clone's parent through a restore](mends16-3-a-restore-frees-a-kept-parent.md) and that [let no simulated map outlive one](ci-restore-a-simulated-map-outlived-a-restore.md). Neither touches the code at fault.
