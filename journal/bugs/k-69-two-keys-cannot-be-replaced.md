# k-69: the keys for passes and for the map cannot be replaced

**This bug is open.** **Found** by reading, and admitted in `security.md` at 62589170.

**Cause.** Both are drawn once, as the cluster is founded.

**No fix has been tried.** It takes more than drawing them again at `finish`. Nodes keep signatures of the map on their disks to show that the monitors have gone back in time, and gateways keep proofs under the key for passes to show that a disk has.
To void those would trade a hole that takes a thief for a loss that takes none. Each key needs generations, with the old one still good as evidence and no longer as a right.

**Test.** `a_new_signing_key_comes_with_a_new_key_for_passes` is expected to fail.
