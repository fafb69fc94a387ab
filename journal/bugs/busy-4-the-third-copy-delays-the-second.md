# busy-4: the third copy delays the second

Found by the independent check of busy clusters at 62589170.

**How it showed.** `rebuild-after` passed while a group of 768 MiB was on one copy. The survivor fed three learners and read 2.1 GiB, and a write waited 75 s. With one learner it waited 31 s.

**Cause.** Every new home became a learner at once, beside the substitute.

**Fix.** While a group is stalled, a home that has no copy waits for the learner that has begun (`put_off_third_copy` in `state/plan.rs`).

**Test.** `its_new_homes_wait_until_it_has_a_second_copy`. Two transcripts, in `catch_up` and `peering`, now show one learner where they showed two.

**Cost.** It needs format 9. The third copy begins later.
