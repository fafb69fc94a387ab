# keeper-1: a migration left stale pages if the guest's keeper was killed

**How it showed.** A [keeper](vms-8-qemu-saw-its-socket-close.md) outlives its gateway, but not the container that both are in, or a signal of its own. QEMU's socket then closes. A migration that ended before QEMU
had reconnected left the guest with stale pages, and no error. The hang that this id also covered is now [keeper-2](keeper-2-qemu-7-2-loses-its-socket.md).

**Cause,** from QEMU's source. On a close, `vhost_user_async_close` (`hw/virtio/vhost-user.c`) clears `started`. `vhost_sync_dirty_bitmap` (`hw/virtio/vhost.c`) then returns at once, so the log of dirty pages is never
read again, and nothing fails the migration. We had answered reads whose pages were marked only in that log.

**Fix.** While the log is on, an answer that has changed the guest's memory is withheld until QEMU has collected the marks of those pages, which it shows by clearing them (`crates/vhost/src/withheld.rs`).
Until then the request is still owed in the used ring, and `vhost_virtqueue_stop` marks that ring as dirty by itself, even after a close. So whatever the guest has been given will reach the target, and the rest is done again there.
No process of ours has to survive. A queue that stops leaves such requests owed, a new log is marked again, and a cancelled migration releases them all. A status byte that already has the right value is not written, so Linux's writes do not wait.

**What would not do.** Marking every page for a QEMU that reconnects was already done, and does not help one that never does. No message makes QEMU read its log, or fails a migration that has begun. A target's gateway could
tell that pages may be stale, but only when the source has already reported success, and it could not restore them.

**Tests.** `they_reach_it_if_the_keeper_is_killed_too`, which was the reproducer and was expected to fail, and `and_so_do_those_that_the_guest_had_been_given_by_then`, both under QEMU. Six in `crates/vhost/tests/migration.rs` play the front end exactly.
The older tests that read during a pass required the answer within that pass. They now require it by the end, and that the reader has seen the right bytes.

**Afterwards** the reproducer of vms-2 could no longer set itself up, since it waits for a read during a pass that it has slowed to 8 KiB/s. Changed to wait on the target, and with [a size of memory](../../crates/ballast/tests/guests/machine.rs) at which the emulator loses no pages itself,
it found no page that differed in four runs of four.

**Cost.** It is large. **During a migration, each read of a vhost guest waits for the end of the current pass over its memory.** The first pass takes the guest's memory divided by the migration's bandwidth: about 15 s for 16 GiB at 10 Gbit/s.
Writes wait too if the guest's driver resets their status. NBD is not affected.

**Attacked.** A withheld write was done twice, which is [pages-1](pages-1-a-withheld-write-was-done-twice.md) and is mended. A migration that stalls holds reads up with it, which is [pages-2](pages-2-a-stalled-migration-stalls-reads.md), where the cost is measured.
QEMU handles a close in two steps, one turn of its loop apart. Held between them with `strace`, a busy guest's migration was refused by the target for its old index, and the guest went on unharmed at the source.
A guest with two busy disks, which share one log, lost its gateway and one or both keepers at a random moment of a late pass, and its files and blocks were right on the target in eight runs of eight.
The changed reproducer of vms-2 still finds 256 stale pages with a build from before that was mended.
