# twins-2: a source that had paused slowed those who copied from it

**How it showed.** After [repair3-2](repair3-2-a-rebuild-among-stalls.md), a rebuild among stalls still took more than 1.5 times the calm time in 6 draws of 24. A trace of each node's pace showed it falling to a half or less whenever *another* node's process paused.

**Cause.** An asker puts down to the links whatever part of a question's time the source does not account for. A question that waits for a stopped process is such time, and the source's lag should excuse it. But the asker took the wait to have ended
just as the answer came, though the source may then have queued the question for a second. So the wait seemed to come after the lag, and each answer counted as a new stall.

**Fix.** An answer is judged by when its question was sent.

**Test.** `scheduler::tests::an_answer_that_waited_for_a_lagging_source_does_not_slow_repair` fails without the fix. Over the same 24 draws the mean among stalls fell from 23.5 s to 21.2 s, against 17.5 s when calm.
The draw that `long_work` makes takes 22 s against 18 s, and that test is unchanged.

**What is left.** Two draws are still over the limit, with 33 s against 19 s and 25 s against 16 s, and two are about at it. The worst was traced, before the fix: disks hung, and their nodes' brakes fell for late appends and late tenants.
That is what a brake is for, since repair may be what hung the disk, so it was left alone. That is [twins-3](twins-3-some-rebuilds-are-slowed-by-stalls.md).

**Cost.** For a moment longer after a lag, answers neither lower a node's pace nor raise it.
