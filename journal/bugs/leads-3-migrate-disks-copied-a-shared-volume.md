# leads-3: `--migrate-disks` copied a shared volume onto itself

**Found by** the independent check of leads at 62589170.

**How it showed.** The migration succeeded, and six to nine blocks lost a write that a third gateway had acknowledged.

**Cause.** libvirt's record does not say which disks are copied, so the hook let a `<shareable/>` one pass. A shared volume's target has no attachment, so its witness was never asked.

**Fix.** The hook tells the gateway that an arriving domain is about to open the volume. That connection's first write waits for the witness, and is refused if the guest has yet to come. Refusing every such migration would have tied each domain that also has a local disk to its host. Our first draft asked the volume's latest witness, which would have refused one domain's guest while the next domain arrived. So each domain that copies disks has a witness of its own.

**Test.** `a_migration_copies_no_shared_volume_and_moves_a_domain_whose_disk_is_marked_shareable` in `crates/ballast/tests/guests/libvirt_migration.rs`.

**Cost.** Another client that opens the shared volume on that gateway just as the target's QEMU starts, and writes before the guest has come, is refused too. A copy still passes if the witness is killed, if the gateway reloads or restarts just before the copy's first write, or if a second domain's QEMU opens that volume at the same moment.
