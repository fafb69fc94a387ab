# mends15-6: a restore freed a stranded sharer

**Found by** the [independent check mends15](../checks/mends15.md).

**How it showed.** The monitors were restored from a backup that was older than a failed migration, and its target's waiting write landed on the source's.

**Cause.** Only the monitors knew that a sharer was held.

**Fix.** Each hold and release is listed for the nodes, as attachments are, with hashes of the domain and its clients. That also covers an instance which a later start has replaced.

**Also found.** A restore dropped the holds that its backup did have, if one of the volume's attachments had changed since. And a held instance that was the latest in the backup would have held its successor by connecting.

**Tests.** `leads/a-restore-frees-a-stranded-sharer.py`, which failed before, and `a_restore_keeps_each_hold_and_each_release_whatever_its_backup_knows`.

**Cost.** Format 9 has a new rewrite. A sharer's migration takes three of the 2,048 places that changes to attachments have. One that is under way during a restore needs `volume confirm`, as on a private volume.
