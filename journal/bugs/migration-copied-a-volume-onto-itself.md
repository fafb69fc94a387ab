# A migration copied a volume onto itself

**Seen.** A domain with a Ballast disk on NBD and a local disk migrated with `--copy-storage-all`. The migration succeeded and the guest saw no error, but from 7 to 62 blocks of 4 KiB had gone back to their old contents.

**Cause.** The hook shared the volume, so both sides could write. QEMU mirrored the volume from one gateway to the other, and a block that the guest wrote between the mirror's read and its write was undone.
A mirror that begins by zeroing its target would have wiped the whole volume.

**Now.** The target gets an attachment that cannot write until it has taken the volume from the source, and it does that only for a write of the guest's. [hand-over.md](../hand-over.md) says how that is known.
The mirror's write gets EPERM, so libvirt ends the migration, and `ballast events` says why. `--migrate-disks` with only the local disks works.

**Cost.** The guest's first write on the target waits for the monitors, and for the source's gateway to let go, or to be silent for five seconds.

**Tests.** In `guests/libvirt_migration.rs`: `a_migration_that_would_copy_the_volume_onto_itself_fails_and_the_guest_goes_on`, with a guest that writes and one that is paused,
and `a_targets_first_write_is_the_guests_only_if_libvirt_has_let_the_guest_run`.
