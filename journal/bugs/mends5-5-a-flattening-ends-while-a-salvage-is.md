# mends5-5: a flattening ends while a salvage is due, and the clone reads zeroes

**This bug is open.** An independent check found it, and this is that check's entry. Its paths are under `crates/`, and its line numbers may have moved. Its test is in `known_issues/scripts.txt`.

This loses data that the cluster still had. Release 0.3 has it too. It is a case of rescue-6, and not the one that its page leaves open, since the flattening ends after the disks have gone back and the monitors know it.

Three of twelve disks go back during a flattening. The rest of the clone is in other groups, so the flattening ends and lets go of the parent while `status` asks for a salvage. Afterwards the unwritten clone read 1,024 blocks of zeroes while its parent was whole, in 3 of 3 runs.

Only the salvage begins flattenings again, and by then there is none. A fix to try is for `note_flattened` to finish nothing while a group is stranded.

The script is `flattening-ends-before-the-salvage.py`.
