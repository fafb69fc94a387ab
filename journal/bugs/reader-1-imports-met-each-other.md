# Imports met each other

This covers reader-1 and reader-2, which broke P71.

**How it showed.** In reader-1, two increments from the same base were imported at once. Both commands exited 0, and a snapshot held a mixture of the two streams, in four runs of four.
With the same stream twice, as from two schedulers, the loser rolled the volume back after the winner had succeeded, and said "Nothing was changed".

In reader-2, an import's pipe fell silent and its gateway restarted. The operator tidied up, imported again and used the volume. When the pipe broke at last, the first import deleted
the new volume, or rolled it back, and said the same. Acknowledged writes were lost.

**Cause.** An import checked that the volume was closed and opened it later, and one gateway lets any number of clients open a volume. Its undoing went by name, whatever had happened since.

**Fix.** An increment checks and opens the volume while it has the snapshot `import-lock`, which only one can create. Every import then keeps the volume open until its last snapshot is taken, which keeps others out.
Before a snapshot or an undoing it has the gateway answer on that connection. If that fails, it leaves the volume alone and says what to run. The code is in `ballast/src/backup/import.rs`.

**Tests.** `of_two_imports_that_begin_together_only_one_has_the_volume` and `an_import_that_has_lost_its_volume_undoes_nothing_of_its_successors` were both seen to fail without the fix.
The script that first showed them now has one winner in eight runs of eight, and the later writes survive.

**Cost.** An import whose gateway dies is no longer undone by itself. One that is killed while it has the lock leaves that snapshot, and the next says to delete it.
An increment needs room for two snapshots, not one, so it is refused by a volume that has 1,023.

**Attacked.** The gateway was frozen, not restarted, while its volumes were tidied up and imported again through another. Imports that had opened their volumes left their successors alone.
One that had not yet opened its own deleted its successor, which is [streams-3](streams-2-an-import-had-company.md). Fourteen imports were killed at moments spread over their run. Three left the lock and one its probe too,
and each that had not finished was taken up again by a rollback and, where the error said so, by deleting the lock. The advice to roll back to the *last* snapshot could have meant the lock, and now names the base.
Two things that this fix had left are [streams-1](streams-1-another-base-of-the-same-name.md) and streams-2. The fix of [streams-5](streams-5-a-killed-import.md) has since replaced the lock.
