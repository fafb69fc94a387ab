# mends4-7: a vhost source's crash freed its target

**Found by** the independent check [mends4](../checks/mends4.md).

**How it showed.** After SIGKILL of a source on vhost-user-blk, its target's stale write landed.

**Cause.** Every hang-up counted as a goodbye, which that protocol does not have.

**Fix.** None does.

**Test.** `nor_does_a_vhost_sources_crash`.

**Cost.** Without libvirt, the target of a vhost guest always waits for its source's detach.
