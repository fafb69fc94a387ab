# own-10 (narrowed): a boot storm, a flattening or a deletion raised a bystander's p99

**How it showed.** `bystander.py` in `crates/ballast/tests/known_issues` times one volume beside each of them, on a gateway with one lane. These are its ratios on a quiet machine:

| | boot storm | flattening | deletion |
| --- | --- | --- | --- |
| with only [the brake's](node-6-own-7-the-brake-rested-above-the-promise.md) limit mended | 7.4; 9.7; 8.6 | 2.5; 3.2; 2.3 | 1.4; 1.4; 1.7 |
| with the fixes below | **2.8; 2.7** | 1.6; 1.8 | 1.4; 1.4 |
| the finished code | **2.9; 2.5; 2.9** | 1.9; 1.5; 1.9 | 1.6; 1.5; 1.7 |

**Causes and fixes.** No node holds back a read that the gateway's cache answers, so a lane served all hundred clones in each turn, and the bystander waited for several such turns. A lane now answers 64 KiB of them in a turn.
Work that makes a daemon busy also set off the gathering of its heap into huge pages, which is now spread out. That is the likely gain for a flattening; the two were not measured apart.

**Tests.** `reads_of_a_parent_that_share_one_answer_take_many_turns` in the gateway's `protocol` tests, and `a_heap_that_has_grown_is_moved_one_page_in_a_period`.

**Cost.** A boot storm takes more turns. It read 860 to 1,000 MiB/s through one lane; its rate before was not taken.

**What is left.** A boot storm that keeps a lane busy still gives about 3x, and 4x in a storm that never lets up, where the median triples too. The hundred connections alone gave 2x.
We have not found where that time goes. The next step is to time the lane's turns, and then to keep part of its time idle for guests that are not flooding. `bystander.py` is still expected to fail.
