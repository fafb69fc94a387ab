# An attempt to break the fixes of markers, replay, trims, rebuilds and salvage

This checks 0d10bcc5, 3ce509be, 357ecd64, f81b285c, 9f76613c and 2e6b745a, in a build of 5a88b3b3. The scripts belong in `known_issues/rescue/`. Each passed its control once. The causes come from reading the code.

## mends8-1: a second rebuild that fits is held back

This breaks P47, and takes two deaths within `rebuild-after`. **9f76613c caused it.** Release 0.3 passed its one run.

Two of five nodes died 15 s apart, with the disks half full. The first was rebuilt. The second was not, since "node-2 would hold about 185 MiB", though the true figure is 170 MiB, or 83%. Of 256 groups 193 were still not clean at the end, in 2 of 2 runs.

`data_of` (`monitor/src/state/homes.rs`) counts a rebuilt node's data again for each group that `informs` it. That includes groups in which it is only a former holder, and those that wait for the second node do not let it go. So the error never clears.
A fix to try is to count a group only while a live home has yet to become a member, or to reckon three copies of each group's size.

The script is `a-second-rebuild-that-fits-is-held-back.py`.

## mends8-2: a salvage takes groups in which another node has later writes of zeroes

This loses writes that the cluster still had, against the runbook's new sentence that a salvage leaves such groups. It takes disks that have all gone back, and an operator who names a node that is the best only in some groups. Release 0.3 is worse, and lost all 69.

The newest image held 69 writes of zeroes that had each freed a chunk. After the second newest was salvaged first, 25, 25 and 7 of them read their earlier bytes, in three runs. Zeroing the only block of a chunk did the same. Where the chunks were not freed, none was lost.

`remnant_of` takes `written` from the chunks that remain. If the freed chunk was not the last written, both nodes report the same `written`, and `may_add_to` sees nothing. A fix to try is to keep the position of each log's last entry that is not a no-op.

The script is `a-salvage-takes-groups-with-later-zeroes.py`.

## mends8-3: a marker keeps a history that was given up, and convicts current disks

This is a hang, against P18 and P42. It takes a whole cluster that is put back to a copy from before a split, and later a blank disk on a host that has not rebooted since. **The reaches caused it.** Release 0.3 passed its one run.

The restored cluster served. Later two hosts lost power and the third got a blank disk. Of 128 groups 77 stopped, and `status` asked for a salvage, in 3 of 3 runs. With an orderly stop in place of the power cut it showed in 1 of 10.

The reach file keeps the slots of the abandoned split, since nothing overwrites them. `note_reach` ignores them only until the epoch has passed theirs. A fix to try is to empty the file once a boot has been recorded, and to ignore slots with more bits than the map has.

The script is `a-marker-keeps-a-history-that-was-given-up.py`.

## mends8-4: a block that rotted in one journal gives EIO beside two good copies

This breaks P55. It takes a crash and one rotten block in each member's journal, a different one in each. Release 0.3 is worse: in a like run it served old bytes for 25 of 40 blocks.

After the orders that `status` names, the salvaged node's rotten block was called lost, in 3 of 3 runs. `accept-old` then brought the right bytes back, in both runs that tried it.

Replay puts `DAMAGED` in place of the block's checksum (`store/src/frame.rs`), although the record's own CRC has proved that checksum. So nothing can vouch for the other copies. A fix to try is to keep the checksum, and treat the bytes as rotten.

The script is `a-salvage-spreads-a-rotten-journal-block.py`.

## mends8-5: a clone's trims of sectors still take space

This is a case of core2-3 that takes only plain use. Release 0.3 has it too.

A clone made 511 trims of 4 KiB where nobody had written, each 512 bytes off a block's boundary. Each disk then held 128 MiB, in 2 of 2 runs. Aligned trims took nothing, nor did the same trims of a volume with a snapshot.

`with_base` (`gateway/src/layers/through.rs`) forgets `is_trim`, and makes an overlay. A fix to try is to keep the partial trim, with word that the parent is blank there.

The script is `a-clones-trims-of-sectors-take-space.py`.

## The tests that were changed

- `a_damaged_batch_is_told_from_a_torn_end` is as strict. It demands a mark of damage where it demanded old bytes.
- `a_copy_is_not_caught_up_until_it_holds_the_tail…` only loses a marker, which keeps its set-up. It is as strict.
- The transcripts that 9f76613c changed show one learner fewer and the same answers. That of `two_empty_disks…`, and the ported sabotage patches, were not read.
- `a_salvage_goes_on_from_the_node_that_it_names…` lost a case that demanded a loss. The new test demands the opposite for that case, and is as strict.

## What held

- Three runs of 60 s checked snapshots, clones, trims and zeroes against a model, with 45,000 requests and 129 faults. One began on release 0.3 and was upgraded and finished meanwhile. No answer was wrong. In one, on crowded cores, the groups took over 40 s to become clean.
- With two nodes of six dead and a third disk hung, slow or failing, all 52 writes to groups on one copy were done within 2.4 s, in one run of each.
- Rot in two journals and a power cut lost nothing, in one run.
- A flattening waited while three nodes of nine were down, outlived the leader's death, and ended with the right bytes, in one run.

## Leads that were not tried

- `check_room_for_rebuild` still counts a dead neighbour that is in maintenance, so a dead host may be rebuilt onto that disk.
- A flattening in format 8 waits for a salvage, which does not begin it again.
