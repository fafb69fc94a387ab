# guests-12: an NVMe queue that sent data in parts waited for itself

**How it showed.** Two writes whose data had all been sent were never answered, after the volume had been busy for a moment.

**Cause.** The queue was told to wait for its own requests. All that it held was half-sent writes, which needed the very data that was being refused.

**Fix.** Data for a buffer that is already held is never refused. A queue with nothing under way waits in its volume's line, which is retried. If
several such queues keep each other out, the rule against hoarding disconnects them.

**Test.** `nvme::a_queue_that_holds_only_half_sent_writes_goes_on_once_there_is_room`.

**Afterwards.** The reproducer had both writes answered.

**Cost.** None.

**Attacked.** Four queues each began eight writes of 1 MiB before finishing any. None hung: after 4 s three were disconnected, and the fourth had all its answers.
