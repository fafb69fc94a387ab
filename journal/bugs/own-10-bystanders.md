# own-10 (narrowed): a boot storm, a flattening or a deletion raised a bystander's p99

**How it showed.** `bystander.py` in `crates/ballast/tests/known_issues` times one volume beside each of them, on a gateway with one lane. These are its ratios on a quiet machine:

| | boot storm | flattening | deletion |
| --- | --- | --- | --- |
| with only [the brake's](node-6-own-7-the-brake-rested-above-the-promise.md) limit mended | 7.4; 9.7; 8.6 | 2.5; 3.2; 2.3 | 1.4; 1.4; 1.7 |
| with the first fixes | **2.8; 2.7** | 1.6; 1.8 | 1.4; 1.4 |
| the same, later | **2.9; 2.5; 2.9** | 1.9; 1.5; 1.9 | 1.6; 1.5; 1.7 |

**The first fixes.** No node holds back a read that the gateway's cache answers, so a lane served all hundred clones in each turn, and the bystander waited for several such turns. A lane now answers 64 KiB of them in a turn.
Work that makes a daemon busy also set off the gathering of its heap into huge pages, which is now spread out. That is the likely gain for a flattening; the two were not measured apart.

**The cause of the rest.** The clone whose read fetched the blocks did not wait in line, so it ran ahead of the others and pushed out of the cache what they had yet to read.
They then fetched too, and so escaped the line. Within seconds the lane had up to 1,300 turns a second of over 300 µs, and the bystander's median had tripled.

**Fix.** Every read of an ancestor waits in line (`layers/ready.rs`), so the clones stay in step. Small reads have a line of their own.
That alone made a flattening worse, so a flattening now passes the cache and the line by. We did not find out which of the two had hurt.

| every run, on a quiet machine | boot storm | flattening | deletion |
| --- | --- | --- | --- |
| the read that fetched does not wait | **7.7**\*; **3.1; 2.7; 2.8** | **3.3**\*; 1.8; 1.6; 1.7 | 1.5\*; 1.9; 1.4; 1.4 |
| it waits, in turn with those | 1.6; 1.4; 1.3; 1.5 | **2.8; 2.7; 2.7; 3.3** | 1.7; 1.4; 1.7; 1.5 |
| the same, on two other machines | **6.8**\*; **4.3**\*; 1.3; **2.2; 2.1; 2.3** | **6.7**\*; **11.2**\*; **3.7; 3.7; 3.6; 5.1** | 1.6\*; 1.6\*; 1.7; 1.5; 1.5; 1.3 |
| the finished code | **7.1**\*; 1.3; 1.3; 1.3; 1.4 | **3.2**\*; 1.6; 1.3; 1.4; 1.5 | 1.3\*; 1.8; 1.5; 1.3; 1.4 |

A star marks the first run on a newly started virtual machine. One more run of the finished code had a baseline of 9.5 ms, and says nothing.
A storm that never lets up went from 4.5 ms to 1.3, against baselines of 1.1 and 1.4. A rest of 150 or 400 µs after each turn gained nothing there, and cost two thirds of the storm's rate or more.

**Tests.** `reads_of_a_parent_that_share_one_answer_take_a_turn_each` and `a_small_read_of_a_parent_does_not_wait_behind_large_ones` in the gateway's `protocol` tests, and `a_heap_that_has_grown_is_moved_one_page_in_a_period`.

**Cost.** The storm reads 850 to 1,060 MiB/s through one lane, as before. A large read of an ancestor that misses the cache now waits behind a storm too. Clones that are flattened together no longer share their reads.

**What is left.** Every first run on a new machine misses. We suspect the host's faults on memory that is touched for the first time, and have not shown it.
What else is late falls in the moments when `fio` starts its hundred threads, and those alone, with no I/O, gave windows of 3.6 and 5.4 ms. So `bystander.py` stays, and may fail.

**Attacked.** The line and the bypass were read for a wrong answer or a hang, and none was found. The bypass would strand readers if a volume became a flattening during a shared fetch, but a flattening has an export of its own from the start.
It had no test, and now has `a_flattening_shares_no_fetch_and_passes_the_cache_by`. The test that was replaced allowed two answers in the first turn, and its successor allows one.
