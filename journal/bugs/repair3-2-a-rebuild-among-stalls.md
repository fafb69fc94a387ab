# repair3-2: a rebuild among stalls could take twice as long

**How it showed.** `long_work::a_rebuild_takes_little_longer_among_stalls` allows 1.5 times the calm time. It failed, with 39 s against 18 s, after a change to the store that only moved its timing. It had passed by luck:
without that change, 4 of 12 other draws of its stalls were over the limit too.

**Causes.**

- A node gave every turn to other nodes' questions before its own catch-up. One whose brake had fallen copied nothing for 20 s, while its answers stayed prompt enough for its askers to keep coming.
- When a paused process went on, the pieces and appends that had waited for it counted as late, and halved its pace. The news of its lag, which excuses them, came a moment too late.

**Fix.** Answers and a node's own repair take turns if they are equally urgent. They share one pace as before. A piece or an append that spans a standstill of the node's own process is not held against the brake. Tenants' own latency still is.

**Tests.** That test is unchanged, fails without the fix, and now takes 25 s against 19 s. `a_piece_that_waited_for_a_stopped_process_does_not_slow_it` is a unit test of the second part.

**What is left.** Over the same 12 draws the mean among stalls fell from 31 s to 24 s, and one is still over the limit, with 33 s against 16 s. It was traced later, to [twins-2](twins-2-a-paused-source-slowed-its-askers.md). A disk that hangs still halves its node's pace, since repair may be what hung it.

**Cost.** None has been seen.

**Attacked.** The turns were read for starvation in either direction, and none was found: a question that is more urgent than the node's own work still goes first. Running 24 draws, with a trace of every fall in pace, found twins-2.
