# rescue-6, k-1: a flattening or an import that spanned a salvage succeeded with holes

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** An unwritten clone read up to 3,264 blocks of zeroes while its parent was whole. An import said "Imported", and nearly half of it was zeroes.

**Cause.** Giving writes up left each flattening's progress and each import's token as they were.

**Fix.** `give_up_writes` begins every flattening again, and takes every import's token away. The new export has a new name, since an instruction with the old progress may still be on its way to a gateway. A restore always begins flattenings again, and fails imports if writes have been given up since its backup. An export looks through the events before it ends its stream, and fails if writes were given up meanwhile.

**Test.** `a_salvage_begins_each_flattening_again_and_fails_each_import`, `an_export_fails_if_writes_are_given_up_meanwhile`, and `volumes_keep_their_bytes_and_their_writers_through_restores_and_salvages`.

**Cost.** It needs format 9, but for a restore and an export. `node declare-lost` fails running imports and exports too, and an export needs a quorum at its end.

**What is left.** A flattening or an import that had finished before the disks went back is lost like any other write. One that finished between that and the salvage was [mends5-5](mends5-5-a-flattening-ends-while-a-salvage-is.md).
