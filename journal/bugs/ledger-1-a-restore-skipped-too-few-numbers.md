# ledger-1: a restore skipped too few numbers

**How it showed.** A backup was restored after more than 2^24 numbers had been given out since it was made. Hourly snapshots of 60,000 volumes do that in twelve days.
The restore said that it was done. The first node to start then proved to the monitors that their state was outdated, so they acted on nothing, and told the operator to restore again.

**Cause.** A restore went on from the backup's last number plus 2^24, which was taken to be more than could have been used. The nodes' signature of a later number is all that kept one from being given twice.

**Fix.** Each inventory has the last number in its disk's signature, and the restore skips 2^24 beyond the highest.

**Test.** `no_number_is_given_twice_however_many_have_been_since_the_backup` in `state/restore.rs` failed before. On real processes, with numbers near 2^47 and a backup from before those,
the restored cluster served nothing if the inventories' numbers were zeroed, and with them it was healthy and read rightly.

**Cost.** An inventory has one more field.

**Attacked,** by reading, and its test was run again. A disk's signature is journalled before any change that follows it, so no disk has a chunk or a deletion whose number its signature lacks.
A restore also skipped a fixed number of layers, which is [recall-2](recall-2-a-restore-adopted-too-few-layers.md). It still skips a fixed 2^20 numbers of members.
