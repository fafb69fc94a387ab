# monitor-3 and monitor3-1: a retried order took effect twice

**How it showed.** A `delete` sat in a paused monitor while its retry was obeyed elsewhere. 1,024 orders later it arrived, and deleted the next
volume of that name. Another order under a known key got that key's answer, and was not carried out.

**Cause.** Answers were kept by count, nothing told a forgotten key from a new one, and a key was not tied to its order.

**Fix** (`state/answers.rs`, `state/numbered.rs`).

- A key carries the date of its first try. The monitors keep it for a day, and at most 262,144 of them. They note the date of the last that they
  forgot, and refuse an unknown key that is no later. So a wrong clock can have an order refused, but never repeated.
- A key without a date is kept for good. Past 262,144 of those, new ones are refused, with the advice to date them.
- A digest of the order is kept with its key, and another order under that key is refused.
- An order may say `NAME#ID`. The command line does so to delete a volume or a snapshot, and to roll back. So an order that was given up for lost,
  and arrives late for the first time, spares a later holder of the name.

**Across a restore.** A restore forgets the keys that were taken after its backup, so a retried rollback destroyed the writes since its first try.
The monitors now refuse every unknown key that is dated before the restore. Should the restore's date lie in the future, they refuse only those that are
over a minute old, so a fast clock shuts nobody out once it is put right. The restore used to be dated by its machine's boot, which is mended too.
A sender whose clock is slow is refused for that long afterwards.

A key with no date cannot be told from a new one after a restore, and used to be obeyed again. So restored monitors refuse every such key that their backup lacks, from then on,
and say how to date it. The command line and the Cinder driver date theirs. `nor_is_one_whose_key_has_no_date` was the reproducer, and failed before.

**A fast clock across a restore (monitor4-1).** A key that was dated later than the restore passed for new, so a rollback from a fast clock was obeyed twice. No date can settle that.
So an order that has a key also names the last restore as of its first try, in `Ballast-Restore`, and is refused if there has been another (`api/session.rs`). One that names none knows of none.
The command line and the Cinder driver first send `?`, and learn the value from the refusal, which costs each order one more exchange and two more questions to the leader.
Other clients need do so only once the monitors have been restored. `deploy::nor_does_one_from_a_fast_clock`, on real processes, failed before, and is the first reproducer.

**A fast clock (monitor3-1).** Keys are forgotten in the order of their dates. So 262,144 orders from a clock that was a day ahead took the horizon past everybody else's clock,
and shut them out for that day. A key that is over a minute ahead is now refused while the table is half full, so the keys that are forgotten are never those.
`no_number_of_orders_from_a_fast_clock_shuts_others_out` failed before.

**Tests.** `tests/quorum/orders.rs`, and the test in `answers.rs`. Each failed with its part of the fix taken out.

**Reproducer.** `order_takes_effect_twice.py`: the other order is refused, and the new volume is still there.

**Cost.** About 25 bytes of state for each order of the last day, and more if it failed. One more question before each deletion. In a cluster that
takes over 1,024 orders a day, a client whose clock is over a day slow is refused, and in one that takes over 131,072, so is one whose clock is a minute fast.
After a restore, an API client that sends keys must date them.

**Attacked.** With a slow sender's clock, a key could be forgotten in the step that took it, so its order was obeyed and answered with a refusal (monitor2-3).
Old keys now go first. That, and the retry across a restore in `tests/quorum/restores.rs`, each have a test that failed before. `deploy.rs` retries a rollback on real processes.
A rollback was left in a paused monitor's socket, while a second one was obeyed and the volume written. With its connection closed, it did nothing in five tries of five.
With the connection still open it was obeyed, as an order that is awaited may be. By reading, one case remains: if the leader's and the senders' clocks are all
ahead for more than a day and 1,024 orders, orders are refused until that date.

`Ballast-Restore` was attacked by reading: every order under a caller's key goes through the check, and joins and renewals make keys of their own. On real processes, the command line's orders were obeyed straight after a restore.
