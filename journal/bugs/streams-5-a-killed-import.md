# streams-5 and recent-1: an import's half-written volume could be opened

These broke P71. streams-5 was found by a developer asking where the fix of [streams-2](streams-2-an-import-had-company.md) ends, and recent-1 by an independent tester of the newest fixes.

**How it showed.** In streams-5, an import was killed halfway through its stream. A guest then opened the volume and read part of the image, with zeroes for the rest and no error. After an increment the rest was the base's data.
The same was possible if the import lost its gateway, and in the moment between a failed import's closing the volume and undoing it.

In recent-1, an import had made its volume and was waiting for a paused gateway. A guest wrote to the volume through another. The import then exited 0 with those writes in its snapshot or overwritten,
or it failed, deleted them, and said "Nothing was changed". `volume share` during an import let a guest in too.

**Cause.** Guests were kept out only by the import's connection to its gateway. Nothing before, after or beside that connection said that the volume was unfinished.

**Fix.** The monitors mark the volume with the import's token (`monitor/src/state/imports.rs`). A new volume is born marked, and the order that takes the last snapshot also clears the mark. So do a rollback and a deletion.

- A marked volume attaches only as `VOLUME~TOKEN`, and that name attaches nothing else. The monitors decide this, so it holds for NBD, NVMe and vhost-user-blk alike, and for a volume that is shared. Only an admin can set or clear a mark, and no gateway is told the token but by the import.
- The mark changes only while no gateway holds the volume. A gateway that is out of touch therefore cannot be wrong about it, and no guest can be left inside.
- Nobody else can take a snapshot of the volume, export or resize it, or delete the snapshot to which it must go back. Each refusal names the command that gives the import up, as does a second import. A rename takes the mark along.
- Every step of an import names its token, so one that has been given up cannot touch its successor.
- The nodes remember marks as they do rollbacks. Otherwise a restore of the monitors would open a half-written volume, or advise deleting one that has since been finished and used.

The first idea was to mark the volume and then check it against the stream's base. A kill during that check would have locked up a volume with a guest's changes in it, and advised rolling them away.
So the check comes first, and the mark is refused if the volume has been opened or rolled back since the check began.

The snapshot `import-lock` and the gateway's own rule about tokens are no longer needed, and have gone.

**Tests.** `nor_one_that_a_killed_import_has_left_half_written` was expected to fail, and now passes. `what_a_killed_import_leaves_is_refused_everywhere_and_the_advice_works` kills a raw import and an increment.
`no_guest_gets_in_before_an_import_has_reached_its_gateway_or_by_sharing` shows recent-1. All three were seen to fail without the fix.
The monitors have `an_import_does_not_begin_if_a_guest_has_come_since_its_check`, `only_its_last_import_opens_a_volume_and_not_once_that_has_finished` and `a_volume_opens_only_if_its_last_import_is_over_whatever_the_backup_knows`.

**Cost.** The monitors' state, the admin API, the map and the nodes' disks each have something new, within format 7. An increment takes two of the 4,096 changes that a backup of the monitors may miss, and a whole import takes one.
A guest that opens the volume during the check is served, and the import is refused. At first a restore could forget the base of an increment that was cut short, which was [marks-2](marks-2-a-restore-forgot-an-imports-base.md).
