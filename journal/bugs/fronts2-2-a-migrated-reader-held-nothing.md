# fronts2-2: a migrated domain no longer held a volume that it read

**Found by** the [independent check of clients and connectors](../checks/fronts2.md) at 26b0c632.

**How it showed.** A domain's private volume was the backing store of a file. After a migration, another domain started on it and wrote beneath the first. `virsh blockcommit` failed too.

**Cause.** A reader's lane stood beside the holder for ever, even when there was none.

**Fix.** The source's hook reports its departure, and the reader's lane then steps forward as soon as it has no rival. A migrated reader also keeps another domain from starting meanwhile.

**Test.** `leads/a-migrated-reader-no-longer-holds-its-volume.py`, in both its modes, which failed before the fix.

**Cost.** Format 9 has one more step.
