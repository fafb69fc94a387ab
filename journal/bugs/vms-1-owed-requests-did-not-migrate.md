# vms-1: a migration away from a dead gateway lost some requests and repeated others

**How it showed.** A guest on vhost-user-blk migrated while the source's gateway was dead. QEMU said `completed`. On the target the guest
logged `is not a head`, and 11 of its 16 threads never had another answer.

**Cause.** Answers are out of order, and only vhost-user's in-flight region said which requests were owed. QEMU does not migrate that region.

**Fix.** The record is now in the guest's memory: in the slots of the used ring that the owed requests will fill (`crates/vhost/src/used.rs`).
The in-flight region is gone. A ring starts from its used index and that record, whatever base the front end gives, so a queue that
stops need not first do what it inherited.

A slot's two words must both be final before the index moves, and for that instant it looks like a slot of the last lap. So the ring's flags
name the request that is being returned, and are cleared by the same store that moves the index. The specification wants those bits
to be zero, but drivers read only bit 0. Reordering the available ring would have been shorter, but that ring is the driver's. Answering in
order would let one stalled group stop a queue.

**Tests.** `the_target_does_exactly_what_a_dead_gateway_left_undone`, and under QEMU `a_write_that_was_overtaken_when_the_gateway_died_is_done_on_the_target`.
A unit test stops after each store.

**Afterwards** the reproducer gave `0 of 16 threads never had another answer` and a right volume, both with the gateway down and with it killed while draining.

**Cost.** Each request makes four more stores to the guest's used ring, and three fewer elsewhere; this was not measured. A reload from a program that used the in-flight region disconnects its vhost guests.

**What was left** was vms-9, which is older than this fix: a source's QEMU that was left running reconnected, and repeated the requests in its copy of the ring. See [the keeper](vms-8-qemu-saw-its-socket-close.md).

**Attacked.** Recovery was worked through on paper for each store, for a death during recovery, and for marks left by an earlier lap. Nothing was found. Under QEMU, a source that was left running
beside a private volume is now held back.
