# monitor-3: a retried order took effect twice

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

**Still open.** A restore forgets the keys that were taken after its backup, so an order that is retried across it is obeyed again. Refusing all that are
dated before the restore would mend that, but one fast clock at a restore would then shut every order out. A test shows it, and is expected to fail.

**Tests.** `tests/quorum/orders.rs`, and the test in `answers.rs`. Each failed with its part of the fix taken out.

**Reproducer.** `order_takes_effect_twice.py`: the other order is refused, and the new volume is still there.

**Cost.** About 25 bytes of state for each order of the last day, and more if it failed. One more question before each deletion. In a cluster that
takes over 1,024 orders a day, a client whose clock is over a day slow is refused.
