# last-1: a disk that garbled its reads for a while lost the last good copy

This is what remained of [node2-1](node2-1-a-disk-that-read-nothing.md).

**How it showed.** In the simulator, a block had rotted on two members. The third node's disk gave wrong bytes, with no error, for that block and for its label, and recovered after two minutes.
A drain had deleted its copy meanwhile.

**Cause.** The store read its label only after a read had failed, and did not verify it. Wrong bytes counted as rot, and 30 s of such answers let every copy go.
A checkpoint had the same fault: if it misread a page of checksums once, it wrote marks of damage in their place for good.

**Fix.** Every read that finds damage then verifies the label. If that is wrong too, the node answers `Unreadable`, and the 30 s stand still. A label that has really rotted is rewritten by the next checkpoint, or by the
hourly scrub of the store's records. A checkpoint leaves a page that fails its digest, as it does one that it cannot read, while the image has room for the loose checksums.

**Tests.** In `sim/tests/protocol/damage.rs`, `and_on_one_that_garbles_…`, `or_that_garbles_its_checksums_too_…` and `a_label_that_has_really_rotted_…`; in the store, `a_page_that_is_misread_once_is_not_written_back`. All failed before,
and there is no other reproducer. The first used to flip bits on the disk itself, where a checkpoint put the label right within 10 s. It now uses `DiskFault::Garbles`, which spoils every read for the whole two minutes.

**Cost.** One more read of a sector after each that finds damage. A rotten label can hold up a drain for an hour, if some block is good nowhere.

**Attacked.** A disk that garbles every page of checksums while a million of them change does not overflow its image (`a_disk_that_garbles_every_page_…`, in the store, which fails without the limit).
But a disk that read its label right, and the same block wrong for 30 s, was still taken to have lost that block. A drain or a move then deleted its copy, and a merge or a flattening went on without it.

**Second fix.** Nothing tells that fault from rot, so time alone now discards nothing. Keeping the group degraded for ever was tried first, and broke four stories. Instead the group counts as clean after the 30 s, as before, and:

- No former holder is let go while a member has any damage. Mends go on asking it. `status` names it, and `node remove` is allowed and gives its copy up.
- A merge leaves a segment that has a lost block. A later layer can still be merged over the block, which ends the wait.
- A flattening waits, unless an operator gives it `--give-up-lost-blocks`.

**Its tests.** In `damage.rs`, `and_on_one_that_garbles_only_those_blocks`, `it_keeps_it_through_restarts_…`, `and_on_a_disk_that_garbles_only_that_block` and `a_flattening_waits_for_a_lost_block_…` fail without it.
`a_drained_node_keeps_its_copy_…` and the story after it show both ways out. The stories in which a clone is flattened without a lost block now give the new order, and assert what they did.

**Its cost.** A former holder keeps its whole copy of the group, and not just the one chunk, so a move frees no space there. `node drain --wait` ends with an error for such a node. If that node is down, the group's other damage is not given up until it returns or is removed.
A merge that waits keeps its layers, and reads the segment again up to five times a second. A flattening needs the flag even if the clone has overwritten the block. Acknowledgements, group reports, orders and the monitors' state have new fields.

**The second fix, attacked.** No block was lost. On real processes, three plays of rot, garbling and drains held. In a fourth, a drained node kept its copy through a restore of the monitors, and supplied the block once its disk read it right.
`drain --wait` and `flatten` did as is said here, though `status` and `flatten --wait` still called the block lost in the instant after its mend ([repair3-1](repair3-1-a-mended-block-was-called-lost.md)). The copy also outlasts a split and a return to the group, and gives back a deleted volume's room
(`and_through_a_split_…` and the three stories after it). A lost block in a snapshot keeps the copy until that is deleted. Three full nodes with 64 lost blocks took new writes once three more had joined.

The changed stories were checked independently, and assert what they did. The one about a disk that fails every read needs the new order to show anything. The one about a clone that has overwritten the block now shows less, since a plain flattening used to end there: that is the cost above.
