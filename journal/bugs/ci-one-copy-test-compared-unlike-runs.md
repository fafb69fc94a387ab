# The test of one-copy groups' priority compared unlike runs

**How it showed.** `one_copy_groups_get_a_second_as_soon_as_if_there_were_no_other_repair` failed for about one seed in four, so any change of a message's size could turn it red.

**Cause.** The test. Its control trims most of the data just after writing it, which also spared the control the checkpoint of that data. In the other run the busiest learner
wrote about 1 MiB of that checkpoint, which is 50 ms on its disk, where the limit allows 40. Holding all other repair back for the whole time changed next to nothing.

**Fix.** Both runs now wait for the checkpoint first. The limit, the load and the seed are the same. Over 20 seeds the ratio went from 1.01–1.19 to 0.94–1.04.
With the scheduler's priority for such groups taken out it is 1.56–5.18, so the test still fails when it should.
