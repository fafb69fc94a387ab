# own-12: a repair hid behind the lags that it caused

This broke promise 5.

**How it showed.** `from_the_first_seconds_on_disks_that_stall_as_they_fill` failed with a p99 of 2.65 times its baseline, after changes to the monitors' messages had moved its draw.
The first suspect was the change for [twins-3](twins-3-some-rebuilds-are-slowed-by-stalls.md), which had just made a brake's start last longer. Without it the same draw gave 3.86.

**Cause.** Those disks stand still for 5 ms for each 2 MiB of new data. If the start took the pace high enough, the stalls made nodes lag. Tenants' lateness during a lag is put down to the lag, so the brakes
then saw nothing: in the first 0.8 s, 49 to 96% of each node's requests were disregarded. The pace stayed where it was, and caused the next lag.

**Fix.** One lag still excuses late tenants. A lag that begins while the last is still felt does not, as far as repair's brake is concerned.

| over 24 draws of that test's rebuild | draws over 2 times | worst | a rebuild among stalls, over 16 draws: those over 1.5 times; the worst |
| --- | --- | --- | --- |
| neither change | 2 | 3.86 | 2; 2.06, on an earlier commit |
| twins-3's change alone | 7 | 3.46 | 0; 1.41, on that commit |
| this fix alone | 0 | 1.30 | 1; 1.71 |
| **both** | 0 | 1.60 | 0; 1.39 |

**A wrong guess.** twins-3's change had been judged nearly free from four draws of this case. Over 24 it more than tripled the broken promises. A cost that shows in one draw of twelve needs dozens to be seen.

**Test.** That test is unchanged. `one_lag_excuses_late_tenants_but_lags_that_follow_each_other_slow_repair` holds the rule whatever the draw.

**Cost.** The median of those rebuilds took 7.3 s with both changes, and 6.8 s with neither. Stalls that overlap now slow a repair though it did not cause them. This is one more rule for a brake that guesses
at the cause of lateness. A brake that measured its own effect would need none of them.
