# Checksums and checkpoints

**The problem.** At 10 TB there are 20 GB of checksums and 2.4 million chunks. A random write changes one of
each. Both have to reach the disk without multiplying its work, survive a torn write, and show a lost one, even
when the data's write was lost as well.

## Who vouches for a checksum page

A CRC inside the page cannot show that the page is stale. So the index holds each page's CRC, and the root holds
a digest of the index: 16 bytes of memory for each chunk. Pages then need no header, and a chunk's 1,024
checksums fill exactly two. Rewriting a page in place would leave a torn one matching neither CRC, so each has
two sides, at 0.2% of the disk.

## When a page is written

The obvious time is at each checkpoint. But a generation must be small for a node to fit in 48 MiB, and 2,000
random writes then touch nearly as many pages. So new checksums stay *loose*, in memory and in the image, until a
page has 32. Both were measured: uniform 4 KiB writes over 3.2 GiB, at 3,000 a second, on a simulated disk of
20,000 operations a second (`measure load --rate 3000 --loose-checksums N --cache-kib 64`).

| for each write | cache holds | disk reads | disk writes | disk busy |
| --- | --- | --- | --- | --- |
| pages at every checkpoint | all pages | 0 | 2.75 | 41% |
| pages at every checkpoint | 1% | 0.74 | 2.75 | 52% |
| loose checksums | all pages | 0 | 2.03 | 31% |
| loose checksums | 1% | 0.03 | 2.04 | 31% |
| loose, with room for only ten a page | 1% | 0.08 | 2.08 | 32% |

Writes hardly notice the cache. The gain ends where traffic is uniform over far more pages than there is room
for: at 10 TB, with 16 outstanding, a write took 2.05 disk writes instead of 1.29, and would have read a page too, had
the run been long enough to come back to pages that it had written. A read that misses the cache
costs two operations, side by side. Only a checksum stored with its block avoids that, and that cannot show a lost
write.

## Exact checkpoints without a pause

Fuzzy checkpoints need physical, repeatable records, and so a second implementation of every change for recovery.
Here a record is just the call that was made, and recovery makes the call again, which needs a checkpoint of one
exact moment. Closing a generation gives that for the price of a pointer to each log: later generations remember
what each slot held before they changed it. A generation is closed as records are made, not as they are written,
so it always fits the journal, however far the disk lags.

Index pages written in place were rejected on paper: at 10 TB they would add nearly one write for each client
write. The image is a log of changed slots instead, about 50 bytes each, replaced when it has doubled.

**A wrong guess:** that 64 KiB frames of the image were small. At 10 TB each took 0.5 ms to encode, and sixteen
were made in one call. They are now 16 KiB, and counted by their CPU (7bc100e). The longest call at 10 TB, at the
disk's peak on a busy machine, is 3.8 ms, and p99.9 is 14 µs. A large group is likewise removed 1,024 chunks at a time.

## Pacing without a clock

A checkpoint that ran at full speed would put every client behind it for a while. Instead it keeps step with the
journal, and its depth grows with its lag. On the simulated disk, at 3,000 skewed requests a second through some
hundreds of checkpoints, writes have a p99 of 186 µs, a p99.9 of 262 µs, and a longest of 659 µs. The price is that
an idle store never finishes, so the node asks for a checkpoint when writes cease.

## Can the tests fail?

The model test passed at its first run, which proved little. So nineteen safeguards were removed one at a time, by
hand: each wait, the flush, the pages' second side, a batch's life and what it vouches for, and so on. Seventeen
were caught, and one removal did not compile. The survivor was the checkpoint's wait for older reads: completions
in random order almost never hold one read for a whole checkpoint. The test's disk now sits on an operation from
time to time (6a85940), and both of those are caught too.
