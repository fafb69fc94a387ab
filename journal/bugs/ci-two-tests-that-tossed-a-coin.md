# Two tests that turned with any change of the dice

**own-8's expected failure.** The bug is still open, but one seed does not always show it. Over seeds 0 to 11 the modest volume's median wait was 134, 140, 159, 180, 183, 249, 631, 910, 1299, 1357, 1485
and 2344 ms, against a limit of 200 ms. So five seeds of twelve pass, and such a pass fails CI. The test now holds sixteen seeds to the same limit, and all would pass by luck about once in a million.

**`a_slow_disk_is_out_of_every_acting_set_within_50_ms_on_any_hardware`** compares the p99 of the 2 s before the verdict with that of the 3 s after it, and allows 1.5 times. On noisy hardware about 1% of requests
meet a hiccup, so p99 lies on a cliff. Over 64 seeds it was 1.5 to 4.1 ms before and 1.5 to 3.5 ms after, with means of 2.39 and 2.15 ms. The ratio ran from 0.58 to 2.48, and was over the limit ten times.

As a control we compared two windows that both follow the verdict, so that the cluster is the same in each. Over 48 seeds that ratio ran from 0.53 to 1.79, and was 1.5 or more six times.

On that hardware the test now pools the requests of twelve seeds, under the same limit. Each of the twelve must also meet the other conditions. Four sets of twelve gave 1.06, 1.08, 1.10 and 1.25, so the first window is a little worse, and well within the limit. The other kinds of hardware are tested as before.

**Checked independently,** by reading. Both keep their limits, their workload and their first seed. The pooled p99 could miss a small fault in just one run of the twelve.
