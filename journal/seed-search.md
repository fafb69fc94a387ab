# Making the search clean, and cheap enough to be long

One seed in about 3,800 failed at c4772ed, in eight ways, and three of those had no known cause.
A search of a million was out of reach at a quarter of a second a seed.

## What the failures were

| what failed | seeds at c4772ed | cause | cure |
| --- | --- | --- | --- |
| a node keeps a blank copy for ever | 1500030000334 | **Two nodes were deaf one way, for good.** A process whose clock has gone back takes the number after the one that its peer acknowledges. Two lives in a row heard the same acknowledgement, and the peer took the second's packets for replays of the first's. | The new number is up to 2^32 higher, at random. |
| trims wait for ever on a disk that has free segments | 500030000003 | A trim of a clone makes a chunk that has no segment. A disk has room for only so many chunks, and reservations counted only segments. So the primary journalled an entry that a backup could not take. | Such a trim reserves a segment, and chunks that entries in tails will make count as taken. |
| a learner on a full disk never returns | the same seed, once that was mended | It replayed its groups' pasts, which together needed more room than their present. | It gives up the replay and catches up, which begins by freeing. |
| "a power cut damaged a node", or a member lacks a write | 1000030000319 | One rotten block of a large entry in a tail made the whole store stale. On all three members, that cost every group its copies. | See below. |
| a node cannot recover | 1000030000213 | Not three bad sectors, as first thought, but over 64 in a row, in a part of the journal that held nothing. Recovery took that for a disk that fails as a whole. | It first tries eight sectors spread over the disk. |
| a group has two stale members and a complete learner | 1500030000665, 100008869, 1000100007122 | Not rot, as first guessed. A lag had passed its roll call just before two nodes died and came back with old disks. That needs a salvage by design, and the simulated operator knew only of the case with a sidelining. | The operator salvages if the first drop was a lag. |
| a flattening never ends | 500100005041, 500100006333 | A disk really was full, and the volume said so. | The operator deletes the clone, after the same minute. |

The eighth, a read that waited 20 s for a sidelined learner, was cured by fetching the block from that learner.
The blank copy looked the most harmless of these, and was the worst.

## What the search went on to find

The code changed under the search, so each seed fails only on the commit of its day. None gave a guest a wrong answer or lost a write.

| what failed | seed | cause | cure |
| --- | --- | --- | --- |
| a learner never returns | 1000100011990 | Our first cure for the full learner. It told the primary by a report, which ended only a feed that had been acknowledged. | The learner quits the feed by its number. |
| a catch-up on a full disk never ends | 500030000003, a third time | Its log waited for room, its chunks waited for the log, and so it never came to the chunks that the group had trimmed. | It sets the waiting chunks aside. |
| a group of two has no sound primary | 1500020003537 | One member was marked stale for having been full, and the other really was. The monitor could not tell them apart, and left the wrong one to lead. | The mark says which it is. |
| a read of a rotten block waits for ever | 100023631, and three more | The mend waited for a learner's catch-up, and its questions were charged to the pace of repair, which starved that catch-up. | A mend is not charged. |
| the same | 1500100016731 | We first blamed a mend that was still being charged, and mended that to no effect. A merge that kept meeting a damaged block took every turn. | Merges and repair take turns. |
| a group begins 130 intervals a second | 1000200009075 | A substitute for two long laggards was wanted though it had no place, and each refusal began an interval. | A learner is wanted only where it has a place. |
| space is not won back in a minute | 1500200018352 | Merges rested seven eighths of the time on a node that had no tenants. | They rest only beside tenants. |
| a member has a damaged block after a power cut | 1000900002281 | Recovery read a garbled sector as zeroes. The rebuild had been writing a block of zeroes there, so the checksum passed. | An unreadable block fails by itself. |
| ENOSPC on disks with ample room | 500900009728 | A catch-up fetched masked segments in pieces, and each took an extent: 504 where the source had 86. | They are taken whole, from the checksums. |
| a scrub never ends | 1000100018706 | A pair was deaf after a loss, on a commit between 23dc13f and its cure in f160b70. | That cure. |
| a group is stranded, or not clean | 1500100011538, 500900001401 | The simulated operator looked for the stranded group too early, and did not free space when clones had outgrown a disk. | It does. |

Two of the cures have no test of their own that fails without them, and were shown only on their seeds: merges taking turns, and merges not resting.

## The last three

All three were the simulator's, and none of the cures changes a run that passed.

- **500900041616 and 900104547: a fault outlived its remedy.** A swamped process's messages take up to 32 s at each end, and a link keeps its order. The remedy restored the
  port, but whatever was sent later still queued behind them, for 25 and 46 s. The system was right both times: it made an unreachable node lag, and it tried a cut pair ever less often.
  We could have delivered the backlog at once, or waited for it before healing. The first narrows the fault, and the second would stop reading back beside a blocked link. So healing goes on
  as before, and only the two limits that need every link count from when the last one clears. Requests must still be answered within the first minute.
- **1000900041419: both members of a pair went back.** Two disks went back, but one had made nothing durable since its image, and so was proved. The third member was dead, and was rightly
  dropped beside that witness. 23 ms later the witness got an old disk too. The monitors cannot tell whether the pair had acknowledged anything, so the group waits for a salvage, as the
  guarantees say. The simulated operator now orders one in just that case. A verdict of death beside two unproved disks is still no excuse.

## Running every patch

Of 86 patches, all applied and 85 were caught. `restarted-node-waits` was not, by its story or by 4,000 seeds: a later rule, that only a witness answers a read, hides it. We tried a story
in which a restarted primary gives out a position twice, but that primary waits for reports which nobody sends. The patch now removes both rules.

Each of the 22 rules of the return had a patch for whatever in it guards safety, but for the two that cannot be removed alone. Snapshots had ten, and fourteen more rules had none. Seeds caught eleven of those.
The other three need a gateway that has lost the monitors at just the wrong moment, went unnoticed by 3,000 seeds, and now have stories.

## The searches

All were of new seeds, in all four ranges, on one machine that was busy with other work.

| commit | seeds | failed |
| --- | --- | --- |
| c4772ed | 45,500 | 12 |
| dadf2be | 8,000 | 2 |
| fcbb944 | 31,750 | 2 |
| five states between 2459b93 and 73d1ad2 | 172,750 | 7 |
| e2a17c2 | 68,000 | 3 |
| 01acfc5 | 318,000 | [3](#the-last-three) |
| 41bfed0 | 152,000 | 0 |
| e687761 | 36,000 | 0 |
| 548477f | 172,000 | 2 |
| 6689d9c | 96,000 | 0 |
| 71cc35a | 36,000 | 0 |
| 4c9dc42 and 822a37a, which build the same program | 214,000 | 0 |
| f446d5b | 84,000 | 1, since mended |

So 200,000 seeds have passed in a row, but not on the last commit, and the million has not been run: it takes 22 hours of one core.

The two at 548477f, 1500950078262 and 500950086637, were the simulated operator's. Flattening had outgrown a disk, and it waited for a repair for which there was no room, as it already did not in the next step.

The one at f446d5b, 1000950197120, was the transport's. Two nodes had restarted with clocks that had gone back, and each then got a late packet from the other's earlier life. So each took the other's present stream for a replay.
It answered, to say which stream it knew, but that answer was in a stream that the other refused too. They answered each other for ever, at the speed of the link, and their groups stalled. A refused packet's
acknowledgement is now heeded as well. We had first suspected a backlog on a swamped link. A test of the transport alone passed without the mend, probably as its late packets had old keys, so the seed is the test.
It does not explain [the five groups](long-stalls.md), since no clock went back there.

## Rot in a tail

A large entry's bytes go straight to an extent, so they can rot while the entry is in a tail. We weighed four answers.

| answer | why not |
| --- | --- |
| Call the store damaged, as before. | One block costs a node all its copies, and the same block on three members strands the group. |
| Mark only that group's copy incomplete. | Cheaper, but three such copies still strand the group, and salvage then loses acknowledged writes. |
| Keep the entry, and always pass it on as damaged blocks. | If only the primary had the entry, one flipped bit on one node loses the block, and the gateway's retry is acknowledged. |
| Cut the tail and fetch it again. | A crash in between leaves a witness that lacks an acknowledged write. |

So the entry stays, without its bytes, and peering decides. The bytes are restored in memory and reach the disk when the entry is applied,
so no crash can make the log shorter. We also began to mend such an entry's blocks as soon as it is applied, and took that out: a mend
that finds no source calls its blocks lost, though 63 of the 64 may be good here.

## The cost of a seed

The profile is flat. Copying memory was 15%, the allocator 15%, and looking processes up in a tree 3%; no function of the product was over 2%.
Checksums were 1% and encryption 2%, so there was nothing to gain by faking either.

We changed the allocator, kept processes in arrays, stopped copying written blocks three times, and made recovery read no more of an image than it holds.
The digests of runs stayed the same. These are processor times for one seed, on a busy machine, one run each.

| build | plain seeds | with snapshots and the transport |
| --- | --- | --- |
| c4772ed in the release profile, which checks no overflow and cannot report a failure | 100 ms | 183 ms |
| the same 60 seeds after the first three changes, in the `sim` profile | 121 ms | 244 ms |
| and built for the machine from a profile | 87 ms | 141 ms |
| 100 other seeds near the end, in the `sim` profile | 98 ms | 152 ms |
| and by `scripts/search` | 61 ms | 97 ms |

We had hoped for several times, and got less than twice against the release build. What is left is the work of the real code: a seed is 900 requests and 290 changes of acting sets, in 13 simulated seconds.
