# mends6-2: a replaced sharer's image was restored

**Found by** the [independent attempt on the records of saves](../checks/mends6.md).

**How it showed.** A domain on a shared volume was started afresh elsewhere, and wrote. Its old instance was then saved and restored, and overwrote that block.

**Cause.** A shared volume gives a domain no attachment, and the monitors vouched for any prompt save there.

**Fix.** They remember where each domain's latest instance is, follow it through migrations, and vouch only for its save (`state/saves/runs.rs`).

**Tests.** `on_a_shared_volume_only_the_save_of_a_domains_latest_instance_counts`, which was written after the fix, and `attach/a-replaced-sharers-image-is-restored.py`, which failed before it.

**Cost.** Format 9 stores one entry for each domain that has written a volume. A rightful image needs `volume confirm` if a start of its domain was tried elsewhere while it ran, or if the shared disk was plugged in on another hypervisor than the one on which the domain last began with it.
