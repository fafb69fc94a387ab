# mends4-1: a migrated guest with no attachment never writes

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

(`a-migrated-guest-without-an-attachment-never-writes.py`, also with `replug`). A libvirt domain started on a shared volume, which was then unshared.
Or its disk was unplugged, released as libvirt.md says, and plugged in again. After `virsh migrate` its write still waited 15 s later.
The hook's note makes the departure say `was_attached`, and `release_domain` takes a domain with no attachment for a replaced one. The monitors should decide that from their own record of evictions and bars.
