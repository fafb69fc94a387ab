# rescue-4: after a restore, a replaced VM was let back in

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** A lost client overwrote its successor's block. Its volume had been renamed after the backup and again after the restore, or the same backup had been restored twice.

**Cause.** A restore doubted only the names in its own catalogue, and a bar that came of a doubt was not listed for the nodes.

**Fix.** The nodes keep a hash of each new name, and it is doubted when it is given again. A doubt that becomes a bar is listed. See [the gaps of a restore](../restore-gaps.md).

**Test.** `a_bar_that_came_of_a_doubt_outlasts_the_next_restore` and `a_volume_that_gets_its_lost_name_back_keeps_its_doubt_and_its_attachment`.

**Cost.** It needs format 9, and covers only what happened after `upgrade finish`.
