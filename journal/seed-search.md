# Making the search clean, and cheap enough to be long

One seed in about 3,000 failed at c4772ed, in seven ways, and three of those had no known cause.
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

The blank copy looked the most harmless of these, and was the worst.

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
