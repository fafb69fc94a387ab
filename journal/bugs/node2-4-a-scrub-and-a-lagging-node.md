# node2-4: a scrub waited without end for a node that lagged

**How it showed.** In seed 500007003606, a node began to lag just as a scrub was ordered, and stayed so. The scrub counted it as at work for ever, so `scrub --wait` would have hung with no word.

**Cause.** A lagging node is out of its groups and verifies nothing, but only one that was down or sidelined counted as skipped.

**Fix.** So does one that lags. `scrub --wait` gives it a minute after the others have finished, and then fails. It does its part when it is back.

**Test.** `scrubs::and_so_does_one_that_lags`, which failed before. On the commit where it failed, the seed passes with this change alone, and it stays as a test.

**Cost.** A script that follows a scrub through `status` must wait for `nodes_skipped` as well as `nodes_left`, even when no node is down.

**Attacked.** By reading only, which found nothing.
