# streams-5: a killed import leaves a half-written volume that can be opened

**This bug is open,** and no fix has been tried. It is where the fix of [streams-2](streams-2-an-import-had-company.md) ends.

**How it shows.** An import is killed halfway through its stream. A guest then opens the volume and reads part of the image, with zeroes for the rest and no error. After an increment the rest would be the base's data.
The same is possible if the import loses its gateway, and in the moment between a failed import's closing the volume and undoing it. The snapshot is made last, so it is missing and never wrong.

**Cause.** Guests are kept out only by the import's connection to its gateway. Nothing that outlives the connection says that the volume is unfinished.

**What to try.** Keep a mark on the volume in the monitors' state, from before the first write until the snapshot is made, and let only an import open a marked volume. A rollback would clear it.

**Test.** `nor_one_that_a_killed_import_has_left_half_written` is expected to fail.
