# k-3, leads-1: a copier took the volume from an idle source

**Found by** the thirteenth check of the promises, and with encryption by the independent check of leads at 62589170.

**How it showed.** `qemu-img` copied an old snapshot onto a migration's target, over an idle source's newer bytes. QEMU's mirror of an encrypted disk wiped all 64 MiB, since its first zeroes arrive as ciphertext.

**Cause.** Data that the source had not read counted as the guest's, and won if the source wrote nothing for 0.2 s.

**Fix.** A target gets the volume [only by an act of its source or an operator](../source-lets-go.md). The timer and the memory of the source's reads are gone.

**Test.** `a_migrations_first_write_waits_until_its_source_has_closed_on_any_gateway` in `crates/ballast/tests/guests/attachments.rs`. In the simulator no mirror may now write at all.

**Cost.** Without libvirt, a migrated guest's writes wait until its old QEMU has ended or has been detached.
