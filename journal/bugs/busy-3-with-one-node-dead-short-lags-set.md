# busy-3: with one node dead, short lags set off needless rescues

Found by the independent check of busy clusters at 62589170.

**How it showed.** One node was killed at 70% of the peak, and no rebuild was due. Over 300 MiB were copied within a minute, in bursts, and p99 went from 42 ms to over 1,100. With `isolation off` it went from 50 to 53 ms.

**Cause.** Under load a healthy node lags now and then. If it shared a group with the dead node, its lag counted as long after 0.3 s, on the guess that the group took no writes. Each such group then began an unbraked copy, which made others lag.

**Fix.** The guess has gone. The primary complains if its group has really committed nothing for 0.3 s for want of a node on leave, and only that makes the lag long early.

**Test.** `leaves::but_not_while_that_member_takes_its_writes`.

**Cost.** The complaint needs format 9. A member that is slow but answers is now borne for 2 s beside a dead one, as it is anywhere else.
