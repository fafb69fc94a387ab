# An attempt to break the fixes of mends22-1, mends22-3 and tools5-5

The runs used debug builds of those fixes, 4ac2a072 and 724b02da, and real libvirt. A release build of d91fd54d served for comparison.

## Found

- [mends23-2](../bugs/mends23-2-a-restore-hides-an-idle-stranded-sharer.md): a restore hides an idle stranded sharer, which can then overwrite a confirmed write. This is older than the fixes.
- [mends23-1](../bugs/mends23-1-a-host-that-died-in-a-migration-stalls-the-next.md): a host that died in a migration stalls the next. This is new.

## What held

Each of these was run once.

- A sharer migrated 13 times with no wait, around four failed migrations. After those, the target was destroyed at once, kept and confirmed, destroyed after the next migration, and destroyed while its gateway was down.
- `forget-guests` did not free a stranded guest that ran on vhost-user-blk. The first migration beside it ended unaided, though the target's gateway and all monitors restarted meanwhile. The second waited for `volume confirm`, as documented.
- With monitors of 0.3, with one of three on 0.4, and with all on 0.4 before `upgrade finish`, `revoke` and `reinstate` with `--role` were refused, and nothing was revoked.
- After `upgrade finish`, a revocation ended only the role that it named, and its namesake still served. A gateway was revoked and reinstated by its role. The old `?role=` was refused for a name that two roles have.
- The new routes obeyed no caller without a certificate, no reader, gateway or node at any of those stages, and no revoked admin afterwards. Unknown roles, and names such as `..` and `node-1/reinstate`, changed nothing.

Two answers mislead a little. Before `upgrade finish`, a reader's revocation is told to finish the upgrade, and not that it is forbidden. An empty name is told that the monitor may run an earlier release.

## Not tried

Cinder's multiattach, a repeated arrival that is certain to reach the monitors twice, and the new refusal of mends22-3 were not run.
By reading, `free_sharer` also does not count an idle NBD instance that a restore has hidden, as in mends23-2.

## Changed tests

The two commits made no test less strict. [The comparison](changed-tests-5.md#later-changes) has the details.
