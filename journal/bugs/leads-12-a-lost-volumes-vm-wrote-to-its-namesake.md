# leads-12: the VM of a volume that a restore had lost wrote to a new one of that name

Found by the independent check of earlier leads at 62589170.

**How it showed.** The old client reconnected through another gateway, and overwrote the new volume.

**Cause.** Only the names in the backup were doubted.

**Fix.** A new volume that takes a lost name is barred to every gateway until `forget-guests`. See [the gaps of a restore](../restore-gaps.md).

**Test.** `no_client_of_a_lost_volume_gets_into_its_namesake` and `every_new_name_is_doubted_if_the_lost_ones_were_too_many_to_list`.

**Cost.** It needs format 9, and covers only what happened after `upgrade finish`. Each new name takes one of the 2,048 places that the nodes have for attachments and bars.

**What is left.** The names of lost snapshots are not listed, so a reader of one can reconnect to a later snapshot of that name.
