# record-3: after a gateway's crash, a vhost guest's write landed a second time

**Found by** the independent check of clients' records at 62589170.

**How it showed.** On a shared volume, another guest read a vhost guest's write and replaced it. When the first guest's gateway came back from a crash, the old write reappeared.

**Cause.** The next gateway did every owed write again as a new request, so no primary could know that it had taken effect already.

**Fix.** Each piece's request is noted in shared memory before it is sent, and the next gateway asks the primaries about those that had no answer. It begins at `upgrade finish`.
[The design](../repeated-writes.md) has the options, the cost, and the four cases in which a write is still repeated. A write that was being returned to its guest at the instant of the crash is now only answered.

**Tests.** `an_owed_write_that_has_taken_effect_is_not_done_again_after_a_crash`, `an_owed_write_that_was_sent_and_never_arrived_is_done_after_a_crash`, and the gateway's `trails`.
