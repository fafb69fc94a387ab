# tools5-4: `scrub --wait` never ended while a group was stalled

**Found by** the independent check tools5. Release 0.3 has it too.

**How it showed.** With two members of a group down, the command was still waiting after 100 s. N4 promises a failure after a minute.

**Cause.** The survivor verifies nothing of a stalled group, and so never finishes its part. The command began its minute only when every live node had finished.

**Fix.** While a group is stalled, only a rising count of verified copies restarts the minute. The command then fails, and names the cause. The scrub itself goes on.

**Tests.** `the_wait_ends_a_minute_after_only_stalled_groups_are_left`. `rescue/a-scrub-waits-for-ever-beside-stalled-groups.py` shows it on real processes, and is not in CI.
