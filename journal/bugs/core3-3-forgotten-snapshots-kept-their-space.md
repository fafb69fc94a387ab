# core3-3: snapshots that a restore had forgotten kept their space

**Who found it.** The independent check [core3](../checks/core3.md).

**How it showed.** After a restore from a backup that was older than its four snapshots, a volume of 16 MiB took 64 MiB.

**Cause.** The volume adopted the later layers, but nothing planned their merge.

**Fix.** The restore notes garbage in each volume for which an inventory shows a layer that the backup does not know. It does so last, when rollbacks have been replayed and imports' bases revived.
The plan waits until every acting member has the restored map, since a node may yet show that its inventory was out of date.

**Test.** `forgotten_snapshots_are_merged_once_the_restored_map_has_spread`.

**Cost.** Nodes merge those layers soon after a restore, so the forgotten snapshots' bytes no longer linger on the disks.
