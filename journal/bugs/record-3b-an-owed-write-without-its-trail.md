# record-3b: a vhost guest's owed write can still take effect twice

**Found by** the work on [record-3](record-3-a-vhost-write-landed-twice.md), of which it is [the rest](../repeated-writes.md#what-is-left).

**How it shows.** A guest on a shared volume has a write owed when its gateway dies. That write is done again, on top of another client's. There were three ways to that. Each now takes a second fault.

## Without the trail, no answer is right

Take two histories. In the first, the owed write lands, and another client reads it and writes X. In the second, that client has written X long before, and the owed write never lands.
The ring and the blocks are the same in both. The first needs the write skipped, and the second needs it done. Reading the blocks does not help, and a store has no version for each block.
So only an error or an endless wait is never wrong, and P34 and P17 forbid those. A build that failed such writes also failed a lone guest's, in `a_write_that_was_overtaken_when_the_gateway_died_is_done_on_the_target`, and was not kept.
Every fix must therefore keep the trail, and the group's memory of the request.

## A gateway that comes back with another `/dev/shm`

**Cause.** The ledger was only there, and a new container has a new one.

**Fix.** On a shared volume the ledger has a second copy in the directory of sockets. That outlives a container, or guests could not find the next gateway. It also serves when `/dev/shm` is full.
Guests can write in that directory, so a keepsake now follows no link, and is believed only if it is a file of the gateway's own user.

**The other way.** QEMU would keep the ledger as vhost-user's in-flight region, which even an emptied directory leaves alone. It was not built. It changes the start of every disk, a keeper of 0.3 cannot pass its descriptor back, and a gateway of 0.3 would drop the guest after going back.
To offer it only in format 9 fails too, since QEMU reconnects before a new gateway knows the format.

**Cost.** For a shared volume, a second `write` in each turn and a second descriptor. That was not measured. If the directory is on a disk, the lane waits for that file system. A guest that dies while its gateway is down leaves a small file there.

**Test.** `nor_if_the_next_gateway_has_lost_the_last_ones_shared_memory`.

## A gateway that stays away while others restart

**Cause.** A group forgot ended lives in the order in which they had ended. So a rolling restart displaced the one life that had yet to be asked about.

**Fix.** The last life of a lane that is not in the map is filed apart, and takes its turn only once the lane is back. No stored type changes.

**What is left.** A group's room is bounded, and the number of gateways that are away is not. Those may take half of the room for ended lives, which is at most 256 items. Beyond that the earliest take their turn with the rest.

**Cost.** Gateways that never return can keep that half, and other lives are then forgotten twice as soon.

**Tests.** `a_gateway_that_stays_away_is_remembered_however_many_others_restart`, `gateways_that_never_return_leave_half_of_the_room_to_those_that_do`.

## A migration while the gateway is dead

The trail stays on the source, and only the guest's memory reaches the target. These ways were weighed, and at first none was built.

| way | why not |
| --- | --- |
| Name the request in the used ring. | A device may use only the slots between the used and the available index, since the guest may have yet to read any other. So a lone write has 64 bits, of which its head takes 10 and the mark that 0.3 and its keepers know takes 32. A request is named by two numbers of 64 bits, and a write has one for each piece. A lane can go through 22 bits in a minute, and a wrong match skips a write that never landed. |
| Have the source's keeper borrow more of the guest's memory while it is stopped. | A target of 0.3, or a cancelled migration, would run the guest without having given it back. |
| Have that keeper hold the migration until a gateway is back. | A guest could no longer leave a host whose gateway cannot start, and would stay paused meanwhile. The lone guest's test demands that it leaves. The keeper cannot know that it is alone, since a sharer may arrive after the death. |
| Have each group remember the ring's stamp with the request. | It needs a new field in every entry, checkpoint and transfer of a log, and room for as many stamps as guests have requests. Two sharers' stamps can also be equal, and that would skip a write which never landed. It is the only way that could work, given a wider name for the guest than the ring now carries. |

**Fix.** The third way was built after all, for shared volumes alone: a wait is better than a wrong block. The gateway tells the keeper whether the volume is shared, in a fourth word that release 0.4 passes on unread.
While a ring lists a write with a stamp, the keeper does not answer QEMU's request to stop it. The next gateway takes those writes, though QEMU has disabled the queue by then, and answers once they have ended.

**A wrong guess.** Holding only while QEMU logs dirty pages looked enough. But `virsh save`, and the migration of a paused guest, stop the rings first.

**Cost.** So a pause or a reset of such a guest waits for the gateway too, and its QEMU answers nothing meanwhile. Killing QEMU still works.

**Tests.** `nor_if_its_guest_migrates_while_its_gateway_is_dead` now stops the ring as QEMU does, and `a_sharers_migration_ends_only_once…` uses QEMU itself. The tests in which a guest leaves a dead gateway now share their volume only after the crash.

## What is left

A keeper cannot hold what it does not know of. It may have been killed, be of release 0.4, or have lost its gateway before the volume was shared. The two narrowed cases above remain too.
