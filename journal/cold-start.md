# The cold start of 1,500 nodes and 1,000 gateways

This supersedes the editions of [collapse](collapse.md).

## The problem

On one machine of 32 cores, such a start took from 30 s to never. Every process needs the map, which is 0.8 MB, so 2 GB must be sent. Nodes passed it on as a chain letter, and the chain died:
a gateway used up a referral and gave none, and a fetch that took over 2 s was thrown away. The leader then sent one map in each turn of its loop. Those who waited kept asking, which made a turn last 250 ms.

## What was built

| change | its own gain |
| --- | --- |
| The leader sends every whole map, encoded once, at 250 MB a second and in a queue of its own. Editions and referrals are gone | It ends the dependence on other nodes. Paced by ticks, it was no faster: see the second row of the runs |
| That rate follows the real clock | A leader with turns of 100 ms sends 250 maps of 1 MB a second, and not 62 (computed, and a unit test). It is the only difference in the third row's first start, but for the gateways' priority |
| Renewals, and requests to open a volume, are repeated only as often as the leader answers | Opening 60,000 volumes took 4.1 to 4.7 s, and in later builds up to 15.4 s, against 10.4 to 16.6 s with up to 173 refused. That was measured with the next change. Alone, in the simulator, a leader that is 0.9 s late hears each request once |
| A lane reminds no node that started before it had any volume | None is sent after a founding, where each lane sent one to every node that booted after it |
| Reminders without proofs go 32 in 100 ms, and fewer while nodes do not answer. Proofs still go at once | Not timed alone |
| A node gets only the tickets that it names | About 300 and not 1,500 for each node. SHA-256 was 2.5% of the monitors' samples, and afterwards under 0.8% |
| A welcome that names thousands of open volumes is paced like a map | No link was closed, where 1,600 to 1,900 had been. The start was no quicker |
| `ballast up` lowers a crowd of gateways as it does the nodes | Not timed alone. It matters only on one machine |

The link may be slower than the rate, and heartbeats behind gigabytes once cost [a hundred elections](scale.md). So at most two batches leave before a round of the quorum has followed them. That round shares the link, and is the very thing to protect.
The old window waited for receivers instead, and could not tell a slow receiver from a slow link.

## The runs

These are `bench/shape cold` on 32 cores of an AMD EPYC with nothing else running, three runs each. The builds were release builds without LTO and with 16 codegen units. The first two rows shared a machine, and each other row had a fresh one.
The first two rows were stopped after 120 s in all, which left 45 to 70 s for the start after the power cut.

| commit | first start, s | opening 60,000 volumes, s | refused | start after killing everything, s | healthy nodes sidelined |
| --- | --- | --- | --- | --- | --- |
| e40a5695, before | 29.7, 37.1, 44.9 | 10.4, 13.5, 16.6 | 0, 1, 173 | none served; 170 to 55,251 groups were active | 10 in one run |
| f04e3e1c, paced by ticks | 44.2, 45.7, 57.7 | 4.1 to 4.7 | 0 | none served; 60,311 to 64,135 were active | 1 in one run |
| 0bcaf960 (measured before a rebase), by the real clock | 16.7, 25.1, 36.9 | 4.8 to 10.6 | 0 | 46.1, 50.9, 61.7 | 1 in one run |
| 10257323, with paced welcomes, on a noisier host | 19.2, 33.4, 42.1 | 4.9 to 15.4 | 0 | 56.6, 57.7, 61.9 | 1 in one run |

The last two rows ran the same code for a first start, so that takes 17 to 42 s. In the last row the processors waited 17 to 43 s for the host's, against 1 to 9 s in the row before.

**With one lane for each gateway every start ended, and the target of 20 s is missed:** two of six first starts met it, and four of six later starts met their 60 s. Two of those twelve starts sidelined a healthy node, and one had eleven elections.
The nodes use 350 to 580 processor seconds in a first start, and 860 to 1,260 after a power cut. That alone is 11 to 18 s, and 27 to 39 s, of all 32 cores. Their largest named costs were clearing new pages, wake-ups, and the ticks of groups and of repair.
In the slower first starts every group was active some 10 s before `up` called the cluster whole. We have not found out why.

### With the default lanes, against 7c67ab9b

`bench/shape` gives each gateway one lane. So the finished work was also started with a plain `ballast up --nodes 1500 --gateways 1000 --disk-size 2G --sparse`, in turn with 7c67ab9b, and stopped after 60 s.
The builds and the kind of machine were the same. The host was noisy: in a run of 80 s the processors waited 2 to 113 s for it.

| commit | first run | second | third |
| --- | --- | --- | --- |
| 7c67ab9b | not serving, with 28 of 65,536 groups active | not serving, with 40,039 | served after 53 s |
| ac8b8578 | served after 38 s | not serving, with 64,266 | not serving, with 63,407 |

**In that setting no gain is shown.** The map now arrives, since nearly every group became active. But in both unfinished runs three to nine nodes were not up, and the count of active groups had fallen from an earlier high.
That is a second cause, which has not been traced. The next step is to take the scans and the links off the leader's thread.

## Wrong guesses

- **A budget for each tick is a budget for each turn.** The first version allowed 6 MB in a tick of 25 ms. A busy leader has a tick in each turn, so it sent about 65 maps a second, as judged from the growth of active groups. That was slower than the chain letter on a good day.
- **The map is not the only thing that grows with the square.** After a power cut each welcome names every open volume, and 1,500 left in one turn. The leader then closed 1,600 to 1,900 links in each run, and there were four or five elections.
- **A fixed pace is not enough for reminders.** At 320 a second from each of 250 gateways, on four shared cores, gateways took 37% of the time, some nodes needed 20 s to open their disks, and 94 were marked down.
- **A late answer must not prompt another renewal.** The first back-off still sent 24 in 4 s, because each answer made the next one due at once.
- **One answer about tickets no longer covers every question.** A node would have shaken hands with each neighbour that it had asked about since. So the answer now says which nodes the monitor lacks.

## Not built

Followers could send maps too. That needs a referral to a monitor, a second link from every process, and a time-out for it, which is the mechanism that had just failed. The leader alone needs 8 s for 2 GB. At 10,000 nodes it would need minutes, so that size needs a smaller map or more senders.

## Lines and constants

`leader/editions.rs` and `wire/edition.rs` had 307 lines. `leader/transfers.rs` and `wire/packed.rs` have 211, and `publish.rs` went from 377 to 316. Three messages became one.
Eight constants went (`WINDOW`, `IN_FLIGHT_LIMIT`, `NEIGHBOURS_WAIT`, `COPIES_EACH`, `KEPT_FOR`, `PATIENCE` and two `MAX_KEPT`). Twelve came: five for maps, two for welcomes, two for repeats and three for reminders.
