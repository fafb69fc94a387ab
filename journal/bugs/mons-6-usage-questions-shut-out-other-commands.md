# mons-6: abandoned `volume usage` questions shut out other commands

**Found by** the independent check of the monitors at 62589170.

**How it showed.** While groups were stalled, a script asked for usage. After 40 s, `status` and orders failed with "no quorum".

**Cause.** A question that waited for its turn had no deadline, so abandoned ones filled the leader's queue, which then dropped every request in silence.

**Fix.** A question that has had no turn for 3 s is refused, and says why. Questions that wait for nodes or gateways get only half of the queue.

**Test.** `questions_that_wait_for_stalled_groups_are_all_answered_and_keep_no_order_out`.
