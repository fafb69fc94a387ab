# An attempt to break aa1813aa and 4ed7ee10

Each script belongs in `rescue/`, and each control passed. The causes come from reading the code.

## mends12-1: a second flattening overwrites sound blocks with old bytes

- **Class.** Lost data and a silent wrong answer, against P3, P67 and P122. 4ed7ee10 caused it, and release 0.3 passes.
- **What it takes.** A node misses a write to a parent and the flattening of its clone. The other two lose the parent's checksums and one block of the clone. The operator gives `accept-old` for the parent alone, as `status` advises.
- **How it showed.** Another block of the clone read rightly before the order. Afterwards it had the parent's old bytes, in the clone and in the clone's snapshot, and `status` said "Healthy". That was so in 2 runs of 2.
- **Cause.** `copy_again` copies the whole parent over layer 0, whatever that holds.
- **A fix to try.** Copy only the blocks that are lost.
- **Script.** `a-second-flattening-overwrites-sound-blocks.py`

## mends12-2: a second flattening brings a deleted parent's damage into the clone

- **Class.** Sound blocks give EIO. 4ed7ee10 caused that. In release 0.3 only the rotten block does, which also fails the script.
- **What it takes.** The same faults, with a deleted parent that has holes, and no order.
- **How it showed.** In 2 runs of 2, a block of zeroes in the flattened clone gave EIO. The second flattening stood at 0 B after 20 s, so it had not mended the rotten block either, though the third node had that.
- **Cause.** `copy_again` clears `is_copied`, so every reader goes through the parent again. The copy then stops at the parent's first lost block, which the clone does not need.
- **A fix to try.** Give the ancestors only to the flattening's export, and read only the lost blocks from them.
- **Script.** `a-second-flattening-brings-a-parents-damage.py`

## mends12-3: a flattened clone's trims fill the disks while a node is down

- **Class.** Space is taken for nothing, in plain use with one node of three down. 4ed7ee10 caused it, and release 0.3 takes none.
- **How it showed.** In 2 runs of 2, 1,008 trims of single blocks that nobody had written took 195 MiB of a disk. 226 of them failed, and another volume's write gave ENOSPC.
- **Cause.** Until the copy is confirmed, the view's `has_parent` is true though it lists no ancestor. So the gateway never turns a `Zero` into an `Erase`, and the node masks each.
- **A fix to try.** Have a gateway whose view has no ancestor send `Erase`.
- **Script.** `a-flattened-clones-trims-take-space.py`

## mends12-4: core2-4 is not mended for a deleted volume

- **Class.** A sound group stops and asks for a salvage. Release 0.3 has no such wait, so the script cannot be set up there.
- **How it showed.** The original script for core2-4 still fails after 32 power cuts, in 2 runs of 2. The known issues list only the case in which `status` names the gateway.
- **Cause.** `Cautions::change` renews `first_doubted_in` only if `unheard` is empty, and the dead lane stays in that. The live lane is briefly awaited after each cut, and `waiting_since` then gives the old epoch.
- **A fix to try.** Remove a lane from `unheard` with its last volume, or renew the epoch whenever no lane is awaited.
- **Script.** `power-cuts-stop-a-sound-group.py`, unchanged.

## Changed tests

The tests that were edited are at least as strict as they were. Four scripts were deleted in favour of simulator tests, so core1-5, core1-6, core1-7 and rescue-8 have lost those tests on real processes. The script for core1-3 is still listed as `sometimes`, so it cannot fail.

## What held

- The scripts for core1-5, core1-6, core1-7, rescue-8, disks-6, core2-5, core2-6, mends8-3, mends8-4 and mends8-5 passed once each.
- All 8,184 old copies could be accepted after restarts, a scrub, a merge and two added nodes.
- A flattened clone got its rotten block back from a deleted parent in 2 runs of 2, beside 5,522 requests that were checked against a model.
- File systems that filled and emptied again, beneath one disk or all three, gave 9,029 right reads beside 8,090 writes and trims. No read waited 3 s.
- Four runs of layers against a model gave no wrong byte: two under mixed faults, one with a node down throughout, and one during an upgrade from 0.3.

## Leads

- Both runs under mixed faults were not clean 40 s after the last fault. The one that was examined was clean after its scrubs.
- During the upgrade one NBD client got ECONNRESET as it disconnected. That run was not repeated.
- `confirm_all_copies` leaves out a clone that is being flattened again, so a salvage may have an older parent copied over it.
- A second flattening can make a chain of clones more than 16 deep.
