# An attempt to break the fixes of recovery, merges, trims, proofs, racks and vouching

It ran on b5036616, and found four bugs. The fixes caused three of them.

## mends1-1: a catch-up writes a layer that was rolled back over the last good copy

- **Class.** It is lost data and a wrong answer, and takes several faults. 370ace29 caused it, and release 0.3 gives the right bytes.
- **Promise.** P56 keeps the only good copy, and a snapshot holds no write that was sent after it. X33 allows old bytes, but these are later ones.
- **How it showed.** A node was away while a volume was rolled back and an older snapshot deleted. The other two then lost their checksum pages. After `accept-old`, 64 of 64 blocks had the bytes that the rollback had discarded, in the volume and in the snapshot. It showed in 3 runs of 3, and the control passed.
- **Cause.** `handle_read_above`, in `repair/chunk/merged.rs`, takes any higher layer that the members no longer have for one that was merged. A dead layer has gone too. Its blocks are written over the right ones with no proof, and before any order.
- **A fix to try.** Overwrite nothing without a checksum, unless the layer is known to have been in the same run. The map's rewrites record rollbacks.
- **Script.** `rescue/catch-up-merges-a-layer-that-was-rolled-back.py`.

## mends1-2: a trim beside old masks no longer frees its segment

- **Class.** It leaks space in plain use. 9355cf76 caused it.
- **Promise.** P54, for a segment that is trimmed piece by piece.
- **How it showed.** A clone was trimmed and flattened. One block of each segment was then written and trimmed again. Each of 2 runs kept 64 MiB on a node, where 0.3 kept 4 MiB and the control none.
- **Cause.** The write gives a masked segment an extent whose other blocks are masks. The trim now makes a hole, and the store's `free_if_empty` frees only a segment whose blocks are all alike. By reading, the masks that 0.3 left in any volume that has had a snapshot do the same.
- **A fix to try.** In a bottom layer, have the primary zero the whole segment once none of its blocks has bytes.
- **Script.** `rescue/trims-beside-old-masks-free-nothing.py`.

## mends1-3: seconds of garbled reads destroy blocks that nobody wrote

- **Class.** It is lost data, and takes one passing fault on all three members, under heavy writes. Release 0.3 has it too. `journal/failed-reads.md` lists the cause as left, but the known issues do not.
- **Promise.** Confirmed data is never lost. The disks stored every byte rightly throughout.
- **How it showed.** Three disks garbled their reads for 5 to 8 s, while a guest wrote 252 MiB and read nothing. `health` exited 0. Once the disks were well, 98 and 106 of 256 untouched blocks gave EIO, in 2 runs of 2. A scrub mended at most 56 of about 1,250 copies, and `accept-old` refused the block that was tried. The control passed, and so did reads that fail with an error.
- **Cause.** `Fold::handle_read` writes a page as damaged when both twins read wrongly and loose checksums have no room. Such a read never has the label checked, so a49aba49 does not see the blind disk.
- **A fix to try.** Read the label before giving a page up. If it is wrong, leave the page, as after an error, and start the watch on the label.
- **Script.** `disks/read-outage-destroys-checksums.py`.

## mends1-4: a reload is refused for want of a quorum that is there

- **Class.** It is a false report. c3215b73 caused it, and 0.3 reloads.
- **How it showed.** The monitors were restarted while the nodes were down. `status` answered, but the gateway said "not reloading: the monitors have no quorum", in 2 runs of 2. Its guest was unharmed, and the control passed.
- **Cause.** A leader that nobody has vouched for leaves gateways unanswered.
- **A fix to try.** Have the message name that cause too.
- **Script.** `rescue/a-reload-blames-a-quorum-that-is-there.py`.

## The changed tests

These were judged by reading.

- As strict as before, or stricter: `a_block_is_unreadable_only_when_every_member_says_so` with its new neighbour, both sabotage patches, the simulator's outage at every opening, both tests in `identity`, `nor_does_a_reminder_that_is_forged…`, `the_loss_is_noticed…` and `a_relay_that_is_forged…`.
- `a_dead_gateway_delays…`, the two in `deposits` and `a_leader_that_a_node_has_stopped…` keep their checks of data. They now need a setting, an order or a restart before they are served, which is the recorded cost of the fixes.
- `full::but_it_keeps_a_write…` asserts the same, but drops `Promote`, so it no longer plays the order of events in which it failed.
- `forgotten::and_its_reload` asserts the same, but no longer reloads with every node down. That is the case of mends1-4.
- The history checker is looser, but only for a hang-up on a migration's other side between the asking and the answer of an open.
- The unit test in `replay.rs` was not read.

## What held

- A model of the bytes agreed with 4,717 whole reads and 405 diffs. Its three runs made 27,816 trims, 18,740 writes, 1,589 snapshots, 1,108 deletions, 298 rollbacks, 281 clones and 138 flattenings, with 40 kills of nodes. One run mixed nodes of 0.3 and this release in format 8. Every scrub was clean. The script is `rescue/layers-against-a-model.py`.
- Blocks that had rotted on all members gave EIO within 0.1 s in 16 requests of 16, through snapshots and a clone.
- Three disks that failed or garbled reads for 28 s, under light writes and one read, were found faulty and came back whole, in 2 runs of 2.
- Nodes that swapped, rotated or inherited addresses in a cold start served within about a second, in 3 runs of 3 (`rescue/nodes-that-swap-addresses-wait-for-each-other.py`).
- A forgotten write was not read as old after a drain of all its members, another gateway's writes or a second stop of the members, in 3 runs of 3 (`leads/a-drain-outruns-a-gateways-proof.py`).

## Leads and gaps

- The changes 036cc7ff, ec699b99 and 27b86fb0, and the join without a rack, were read but given no attack of their own. Neither was a restore from a fork, nor a cluster of 0.3 after `upgrade finish`.
- By reading, a gateway that has been declared lost keeps its volumes, so the next power cut waits for it again.
- By reading, one sector at the label that never reads could have a sound disk called faulty.
