# The simulator: how it is aimed, and what it found

[docs/internals/simulator.md](../docs/internals/simulator.md) says what it does. This is why, and what came of it.

## The first version found almost nothing

The first 3,000 seeds failed 72 times, and all but five of those were the simulator's own mistakes. That
could mean good code or a blunt tool. The sabotage patches settled it: with 1,000 seeds each, random
search caught only 21 of 34 removals. It missed nearly every rule about reads and takeovers. Those need
a gateway and some members of *one* group cut off together for long enough to be replaced, and the faults
fell evenly on up to seven nodes, most of which held nothing that the guests used.

So faults now mostly fall on the members of a group that is being written; one fault strands such
members with a gateway; one hides new maps; one rolls a disk back by less than a heartbeat; and a
quarter come in pairs. We tried eleven of the missed patches again, with 2,000 seeds, and six were caught.

The rest need three or four things in a fixed order, and have a story each. A story also outlives the
next change of timing, which a seed does not, so most rules have one whether or not seeds catch them.

Four of the first stories "caught" their patches only because the transcript changed. One was a weak
story. Three showed a hole in the checker: a client that reconnected in the same
nanosecond as it hung up was not counted as a successor. The sabotage script now ignores transcripts.

## Checking a block's history

With whole-block writes of unique values, linearizability is cheap to decide. Partial writes and trims
make it NP-complete. Checking each sector alone is cheap too, but passes a torn block, so we search.

| search | result |
| --- | --- |
| place reads at once; never overwrite a stamp that a later read saw | 2 of 3,000 seeds undecided after two million states |
| and treat stamps that nobody will read as one value | decided those; 2 of 4,000 undecided, with a dozen trims whose answers never came |
| and skip states that only have fewer such trims to spend | worse: one seed ran for ten minutes comparing states. Not kept. |
| the second, with at most four unanswered trims to a chunk | 1 in a million undecided: 69 overlapping writes, and a trim spent 100 ms too early |
| and first try only the 4, then the 12, open writes that end soonest | decides that one in 60 ms, where it had given up after 18 s |

"Undecided" fails the seed. The search is compared with brute force on random histories, which found a
wrong shortcut within 5,000 cases.

Linearizability alone is too weak for a disk. It lets a write whose answer never came land at any later
time, even over the new owner's data. So such a write is *fenced* by any client that connects after its
own has gone. Our first rule for that gave 34 false alarms in 3,000 seeds: on a shared volume only the
same gateway makes that promise, and only for the sectors that overlap. The second gave six in a million:
a client of a gateway that has itself been ended, unawares, fences nobody.

## Bugs found

The seeds are in `crates/sim/tests/failed_seeds.txt`. The rate is among the seeds run when it was found.

| bug | rate | cure |
| --- | --- | --- |
| **Lost data.** One of two members had a rotten block, or just a passing read error, while the other was down. The stalled group copied the damage to a learner and exchanged it for the member with the good copy, which then "caught up" to the damage. | 1 in 7,500 | Catch-up waits up to five minutes for a member that is down, when nobody else has a block. The group stays stalled meanwhile, unless that member is declared lost. |
| A learner that could not finish joining was let go after 100 ms and picked again in the same turn, so its group never committed. | 1 in 1,300 | Commits get a turn first. |
| An attachment granted just after its gateway gave up was held for ever, and the volume could be opened nowhere else. | 1 in 600 | The monitor repeats a grant until it is accepted or given back. |
| An unaligned trim of a hole asked for a slot, and failed on a full cluster. | 1 in 25 | It becomes a trim of the block. |
| A split dropped a scrub that was under way, which then reported that it was done. | 1 in 30,000 | The children start it again. |
| A scrub took checksums from the cache, so it mended the blocks under a rotten page but not its holes. They read as damaged after the next restart. | 1 in 1,500; after a first, partial fix, 1 in 20,000 | Repair reads the page from the disk. |
| Restarted monitors would not vote for a log behind the best reported. The monitor that had reported it then lost its disk, and nobody could ever be elected. | 1 in 30,000 | A monitor that is behind asks again when another restarts. |
| A monitor was elected before it had applied its own removal. It led for ever, and could propose nothing. | 1 in 2,000 | It steps down. |
| A monitor panicked when it stood for election just after being sent a snapshot. | 1 in 1,500 | Raft is told that the snapshot is applied. |
| A node with an old map was redirected for ever to a new monitor whose address it lacked. | 1 in 2,000 | A redirect carries the address. |
| A node that was removed just as it was welcomed neither served nor exited. | 1 in 20,000 | The welcome names an epoch. |
| A gateway never went back to a member that had answered "damaged", though it mends itself in a millisecond. With the other members out of reach the read waited. | a story | It asks each in turn. |
| A scrub met a chunk of a deleted volume that the other two had freed, before it had heard of the deletion, and declared its own copy of the whole group stale. | 1 in 30,000 | Nobody answers for a deleted volume. |
| On a volume with a limit, a command that had waited behind a closed connection's writes could be queued with no timer, and hung until the next one came. | 1 in 6,000 | The volume gets another turn. |
| The fix for the removed leader waited for the next tick. If a save ended first, the Raft library panicked. | 1 in a million | It steps down as it applies the removal. |
| A lone monitor crashed while adding a second, which had by then been sent more than the first had saved. The first would not stand until it had that much, and the second was not yet a voter. | 1 in a million | Only voters' logs set the floor. |

Nearly all are in corners that the design's randomized model had left out: corruption, Raft, space,
and the lives of volumes and monitors. The rules that the model did cover have not failed a seed, though
the last section has a bug in our use of them.

One finding was left as a limit. A member with no free slot at all for an entry holds its group up
until space is freed. Nodes hold back one slot in 32 to prevent that, which on the disks of three to
eight slots that we first simulated was none. Full clusters are now simulated with 64, and a review
of that change put the tiny disks back, excused from converging and from nothing else.

## The million

| commit | seeds | failed | why |
| --- | --- | --- | --- |
| fcda634 | 1,008,000 | 179 | 166 the limit's missing timer, found minutes before; 2 the monitors' last two bugs; 11 the simulator's mistakes |
| 28744d3 | the same | 0 | 547 million requests, in 2,641 simulated hours |
| 5adfc66 | 1,008,000 new ones | 0 | after the two fixes below |

Each took three minutes on 48 machines of 8 cores, at about 50 ms a seed.

**What a million seeds missed.** A reader of the code then found a way to lose a write (3200a9a): a stale
member that was caught up in place became a witness before it held its teacher's tail. It needs a damaged
disk, an inherited tail, a lost entry and a second death, in that order. And a damaged node was excused from
the invariant until the round ended, so only a wrong read could have shown it. It now has a story, and a
node loses its excuse as soon as it takes itself for a witness.

A test of real processes then stalled ten groups with every node alive. Stalled groups had filled each
node's budget for tails, and a backup over its budget refused the no-op that ends a peering, without which
no tail can commit. Seeds have at most a few dozen groups and never fill a budget. With 256 groups and large
writes the simulator showed it in at least ten runs of 48; `tests/protocol/tails.rs` keeps four. A peering's
entries now come out of the store's hard limit instead, and 150 such runs of 150 finish.
