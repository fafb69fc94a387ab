# record-3b: a vhost guest's owed write can still take effect twice

**Found by** the work on [record-3](record-3-a-vhost-write-landed-twice.md), of which it is [the rest](../repeated-writes.md#what-is-left).

**How it shows.** A guest on a shared volume migrates while its gateway is dead. Its owed write is done again, on top of another client's.

**Cause.** The write's trail stays in the source's memory.

**What was tried.** A build failed each owed write of a shared volume that had no trail. In this bug's test the guest then got an I/O error. But so did a lone guest whose write had never landed, in `a_write_that_was_overtaken_when_the_gateway_died_is_done_on_the_target`. That breaks P34, and would lose a guest's cached data where today nothing is lost, so it was not kept. The bug needs another client to overwrite blocks whose write is still unanswered.

**What was not built.** Reading the blocks first would not have spared that lone guest. Only the guest's memory reaches the target, and a slot of the used ring has about 45 spare bits. Those could name the request of a write with one piece, and that is the fix left to try. It changes the ring's format, and a wrong match would skip a write. For a lost `/dev/shm`, QEMU could keep the ledger as vhost-user's in-flight region.

**Why the ring is not enough.** A request is named by two numbers of 64 bits, and a write has one for each piece. The trail must also be changed for each retry and refusal before the next request goes, while slots move as others are answered. The spare bits include the mark by which release 0.3 and its keepers know an owed slot, so a guest that migrated to such a host would lose the write altogether. That risks an unwritten block in plain use, to prevent a repeat that only a sharer without locks can see.

**Test.** `nor_if_its_guest_migrates_while_its_gateway_is_dead` is expected to fail.
