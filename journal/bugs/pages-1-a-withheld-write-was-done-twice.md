# pages-1: a write whose answer was withheld was done twice

**How it showed.** Since [keeper-1](keeper-1-a-keeper-can-be-killed.md), a migrating guest's write is not answered until QEMU has collected its status byte, if that byte has changed. Linux leaves it in place, but another driver may reset it.
If the migration ended meanwhile, or the guest was paused or the gateway reloaded, the write was done again. That took no fault, and could be a whole pass later.
On a shared volume another client could read the write, overwrite it, and then see it come back. It was found by reading, and shown with the miniature front end.

**Cause.** The used ring listed a request that was done but not answered in the same way as one that was under way.

**Fix.** The slot of a write that has succeeded and is withheld gets one more bit (`crates/vhost/src/used.rs`). Whoever serves the ring next only answers it. The bit reaches a target as the rest of that list does.
A write that has failed is still tried again, and so is one that was under way when its gateway died.

**Tests.** `a_write_whose_answer_is_withheld_is_not_done_again` follows one through a reload, a stop and a migration, and was seen to fail without the fix.
`no_other_request_gains_or_loses_the_mark_of_one_that_is_done_whenever_the_gateway_dies` covers each step of moving a slot.

**Cost.** None. An older gateway ignores the bit.

**Attacked.** In `nor_over_many_laps_and_deaths`, four heads are used again and again, and the gateway dies 200,000 times, at any step of an answer. No request was ever taken for done that was not.
One can lose its mark if the gateway dies within the five stores that answer it, and is then done again, like one that was under way. The changed line of `a_write_waits_only_if_its_status…` was checked, and is as strict. No real guest was tried.
