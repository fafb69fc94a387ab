# mends5-5: a flattening ends while a salvage is due, and the clone reads zeroes

Found by an independent attempt to break the fix of [rescue-6](rescue-6-work-went-on-across-a-salvage.md).

**How it showed.** Three of twelve disks went back during a flattening. The rest of the clone was in other groups, so the flattening ended while `status` asked for a salvage. The unwritten clone then read 1,024 blocks of zeroes while its parent was whole.

**Cause.** Only the salvage began flattenings again, and by then there was none. An import could end in the same way.

**Fix.** Neither ends while some group has no live member that is thought current, or while a gateway has yet to show its proofs for that volume. The flattening waits. The import is refused after 6.5 s.

**Test.** `a_flattening_does_not_end_while_a_group_has_no_current_copy` and `nor_does_an_import`.

**Cost.** A group that is wholly down holds them up even if they have nothing in it.
