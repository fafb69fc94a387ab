# seeds3-2: one slow answer kept a learner out for two minutes

**How it showed.** Seed 1500097003833 on a76e7248 never became clean. A learner was complete and wanted, and its primary did not ask for its promotion.

**Cause.** Commits wait for a joining learner for a time that doubles whenever one is let go, up to four times what the members take. The doublings were counted even while that limit held.
After fourteen of them, one acknowledgement that took 7 s raised the limit, and the wait leapt from 128 ms to 28 s. The rest that follows is four times as long, and was not cut short when the members were quick again.
Writes could have waited those 28 s for a silent learner too.

**Fix.** The wait doubles from what the last joiner was really given. A wait or a rest that is under way is cut down when the limit falls.

**Test.** `one_slow_answer_of_a_member_…`, in `sim/tests/protocol/returns.rs`, fails without the fix. The seed passes, and is in `failed_seeds.txt`.

**Cost.** None.

**Attacked.** It was read for a wait that ends too early. Only a joiner's wait and the rest after it are cut down, never a nominee's, so no commit goes without a node that may become a member.
