# leads-2, k-60: QEMU's mirror wiped a volume that both ends could write

**Found by** the independent check of leads at 62589170.

**How it showed.** Both ends of a migration that copied the disk used one gateway's bare name, or a shared volume. The mirror zeroed the volume and copied the zeroes, and all 64 MiB were lost.

**Cause.** The one guard waited for the source to ask for block status, which a mirror does only after it has zeroed its target. It also passed over local clients and shared volumes.

**Fix.** An NBD connection that can ask for block status is refused for good if its first write zeroes the volume's first 32 MiB while an older connection has the bare name, or another gateway has the shared volume (`gateway/src/suspects.rs`). A trim is not, so `mkfs` still works. The older guard now also covers two processes on the Unix socket, and the manual no longer offers sharing as a way to migrate. We chose to refuse and not to hold the write, since a held one would land when the source ended.

This ends the wipe, and not every such copy. One that does not zero first, or whose zeroes are encrypted, sends just what a rightful second writer might. Refusing every second writer would end shared volumes and `MULTI_CONN`, so that stays a [known issue](../../docs/known-issues.md).

**Test.** `qemu_may_not_begin_by_zeroing_a_volume_that_another_has_open_but_may_trim_it` in `crates/ballast/tests/guests/attachments.rs`.

**Cost.** A rightful client that begins in that way gets `EPERM` until it reconnects. On a shared volume such a write needs the monitors.
