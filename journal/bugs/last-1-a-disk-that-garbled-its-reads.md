# last-1: a disk that garbled its reads for a while lost the last good copy (narrowed)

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

**Still open.** A disk that reads its label right, and the same block wrong at every try for 30 s, is taken to have lost that block. Nothing that it can be asked tells that from a fault which will pass.
If no other copy is good, a drain or a move then deletes that one, and a merge or a flattening goes on without it.

**Attacked.** The story with `DiskFault::Garbles` is not as strict as the one that it replaced, in which only some blocks were wrong. That form is back as `and_on_one_that_garbles_only_those_blocks`, and is expected to fail.
A fix need not tell the two faults apart, and the simplest was tried: no copy is let go while any block is lost. The story then passed, but four others failed, since one block that is good nowhere kept its group degraded and its drain unfinished for ever.
A finer one is left to try: the group counts as clean, and a former holder keeps just that chunk until the block is overwritten or an operator removes the node.
A disk that garbles every page of checksums while a million of them change does not overflow its image (`a_disk_that_garbles_every_page_…`, in the store, which fails without the limit).
