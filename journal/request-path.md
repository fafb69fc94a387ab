# The path of a small request

The aim was half of `7c67ab9b`'s processor time for each request. A skeleton in C, with the same processes, sockets, cipher, hashes and durable
writes, had needed under half, so the rest was our own code: about 100,000 instructions and 20 allocations for a write.
**The aim was missed.** This page says what each change gained, and where the time still goes.

## How it is counted

No single change shows in a timing, so `bench/instructions` counts instead. It runs nine nodes and a gateway in the simulator, with the real transport,
at the target's 1,333 requests a second for each node. Callgrind counts only while a node's or the gateway's code runs. The clock is simulated, so
timers take their true share, which they do not when real daemons run under valgrind. `crates/sim/tests/costs.rs` holds the count of allocations.

The counts leave out the cipher, the checksums, and the daemons' sockets and disk queues. They are of a build without link-time optimisation, which
runs about half as many again as the package does. `bench/requests` gives the times, on real processes.

## What each change gained

Each row is one commit, counted against the one before it. Instructions are for one request, over all its nodes.

| | a write | a read | allocations for a write |
| --- | --- | --- | --- |
| at the start | 141,400 | 30,950 | 18.7 |
| the transport: ciphers stay in place, a head is encoded once, timers are in a heap that knows each session's place | −5,070 | −710 | |
| heads of data messages at a fixed width (`wire/src/fixed`) | −2,720 | −920 | |
| the store looks for work only when stirred; a batch's buffers are used again; operations have slots | −4,580 | −260 | −7.1 |
| the last log that was found is remembered, and a change to it takes no atomic operation | −1,080 | −530 | |
| one search of the index, segments kept as they are packed, and a slot for each read | **+310** | −170 | |
| other work that was merged meanwhile | +1,460 | +480 | |
| a node skips the parts of a turn that have nothing to do | −2,610 | −1,410 | |
| at the end | 127,100 | 27,400 | 11.5 |

The first two changes also took 1,720 from a gateway's write and 1,900 from its read, of about 17,000 each. A gateway makes one allocation for a request.
The first row is corrected for the simulated network's own buffers, which the first three counts included.

The change to the index gained nothing here, where a chunk has one segment and a shard is a few bytes long. It is meant for full chunks and large shards,
and that gain has not been measured. The fixed width makes heads longer, which gives 1,270 of its 2,720 back to the cipher, as valgrind counts that. It is the
poorest bargain: about 400 lines for 1% of the instructions. We kept it for the branches that it removes, whose gain we could not time.

## What was timed

These are experiments at `096afa68`, where letters in an environment variable turn each on. The machine is a quiet virtual EPYC of 32 cores without AVX-512.
The builds had full link-time optimisation, and three clusters ran side by side. Figures are µs of processor time over all daemons, in each of three runs of 4 s.

| | the target's load | 4,000 writes a second | 4,000 reads a second | wake-ups for a write |
| --- | --- | --- | --- | --- |
| `7c67ab9b` | 327, 321, 316 | 448, 463, 463 | 208, 199, 202 | 5.5 |
| the first five changes above, and less work for the socket | 309, 309, 308 | 451, 440, 424 | 217, 217, 201 | 5.6 |
| those, and the alarm is put off when its deadline recedes | 314, 311, 309 | 457, 448, 455 | 205, 201, 197 | 4.9 |
| those, and the code is asked into huge pages | 324, 303, 299 | 470, 463, 453 | 215, 208, 197 | 5.6 |
| those, and the dense heap goes into huge pages at once | 320, 294, 295 | 471, 450, 425 | 213, 198, 202 | 5.6 |
| those, and the whole heap, aligned and however sparse | 325, 296, 296 | 452, 446, 443 | 210, 195, 195 | 5.6 |
| the alarm, the code and the dense heap together | 314, 300, 292 | 452, 414, 420 | 209, 194, 184 | 5.1 |

- **The alarm** was kept. It saves one wake-up in nine, but setting a timer is dear in a virtual machine, and the time gained is within the noise.
- **The code** did not go into huge pages on that machine, to judge by the daemons' resident memory. It does on Linux 7.3 with ext4, where we had no quiet machine.
  It was kept, since the pages are the file's and all daemons share them. An earlier trial on a Xeon had gained 10% from code and heap together.
- **The heap** never got huge pages at the target's load on a fast machine, since a node counted as busy only from a quarter of a core. That is now a twelfth.
  Pages are still moved one at a time, so the gain comes over a minute or so. Moving the sparse parts too cost 9 MiB for each daemon and gained nothing more.

**Polling for the journal** was the one large gain. It is now done only for a guest in lockstep, of which a primary tells its backups.
On files on ext4, in the same runs:

| | always polling: µs; p50 | never, in backups: µs; p50 |
| --- | --- | --- |
| 4,000 writes a second | 1,148, 1,062, 1,089; 938, 815, 862 | 639, 536, 589; 1,252, 938, 982 |
| the target's load | 483, 452, 493; 1,146, 1,071, 944 | 386, 365, 365; 1,307, 1,202, 1,020 |
| depth 1 | 1,643, 1,584, 1,457; 633, 593, 548 | 1,331, 1,346, 1,194; 625, 644, 568 |

So other guests pay for it: their median rises by 8 to 15%, and by a third in one run. Their p99 fell by a tenth at the target's load, and went either way at 4,000 a second.

## The result

`26470fd0` and `7c67ab9b` took turns three times on that EPYC, with thin link-time optimisation and rows of 3 to 5 s. The rows on a disk ran beside the others, on other cores.
`26470fd0` also has other work: on lanes, leaves, the spread of the map, explaining slow volumes, and repair. The host withheld over a minute of processor time from
`7c67ab9b`'s third run and from `26470fd0`'s second.

| | `7c67ab9b` | `26470fd0` | ratio of medians | aim |
| --- | --- | --- | --- | --- |
| µs for a request at the target's load | 303, 324, 335 | 314, 311, 304 | 0.96 | 0.5 |
| for a write at 4,000 a second | 429, 464, 499 | 445, 537, 458 | 0.99 | 0.5 |
| its p50 | 502, 571, 624 | 539, 758, 554 | 0.97 | 0.67 |
| µs for the same on a real disk | 1,127, 1,042, 1,153 | 589, 728, 626 | **0.56** | 0.33 |
| its p50 | 917, 810, 942 | 1,035, 4,762, 1,084 | 1.18 | |
| µs at the target's load on a real disk | 481, 488, 467 | 400, 399, 404 | **0.83** | |
| its p50 | 1,095, 1,199, 1,405 | 1,456, 1,509, 1,379 | 1.21 | |
| µs for a write at the peak | 59.5, 61.5, 64.6 | 64.7, 80.9, 69.0 | 1.12 | 0.6 |
| for a read at the peak | 18.1, 16.2, 16.1 | 18.7, 25.0, 17.1 | 1.15 | 0.6 |
| for a write of 1 MiB, through NBD | 6,178, 5,798, 5,927 | 5,749, 7,342, 5,619 | 0.97 | 0.8 |
| for a read of 1 MiB | 2,394, 2,191, 2,138 | 1,974, 2,935, 2,189 | 1.00 | 0.8 |
| p50 at 40,000 writes a second | 868, 942, 1,463 | 1,321, 3,287, 1,443 | 1.53 | |
| p50 of a write at depth 1 | 337, 337, 334 | 344, 843, 353 | 1.05 | 1 |
| of a read at depth 1 | 153, 154, 168 | 168, 228, 171 | 1.11 | 1 |
| of a write at depth 1 on a real disk | 588, 590, 691 | 627, 1,603, 672 | 1.14 | 1 |
| thousands a second from one volume | 168, 158, 157 | 225, 88, 216 | 1.37 | 2.2 |

Every aim is missed, and the peaks and depth 1 are worse than before. We have not found which change did that. At `096afa68`, which has none of the other work,
a write at the peak cost 80, 78 and 73 µs against 83, 83 and 74. Depth 1 in memory was not measured there, so the alarm is a suspect for it. The gain for one volume is the lanes'.

## Where the rest is

Of a write's instructions in nodes, the store has 26,000, the groups and their routing 22,000, the transport 15,000, encoding and other work on messages 12,000,
the scheduler 12,000, copies 12,000 and the detector 5,000. The rest is the standard library's containers, the allocator and the counting itself.
The one allocation for each copy that a request itself still makes is its block's reference count. Checkpoints make most of the others, and are far more frequent on
the simulator's disks of 1 GiB than on a real one.

On the EPYC the same write costs 450 µs at 4,000 a second and 80 at the peak. The difference is about five wake-ups, so each costs over 60 µs there, with the cold code
that follows it. At the target's load, 56 to 57% of the busy time of the daemons' cores is in the kernel. Removing a tenth of our instructions cannot show beside that.

## Wrong guesses

- *That moves of large values and repeated lookups were most of the path.* Each of those that we removed was 1 to 4% of it.
- *That the gateway took 0.6 turns a request only for timers.* The count took a guest's command for a timer. It is 0.07.
- *That two of the scheduler's tests failed because messages had grown.* They failed with the same figures without the fixed width. They passed again after other changes, and we did not find the cause.
- *That two clusters side by side on a crowded machine would compare fairly.* Both began hundreds of epochs in ten seconds.

## What was not done

- **A request still moves.** It is decoded into a value, which is passed down to its group and copied on the way. A group that is stirred still goes through all its parts,
  and a tick through all groups.
- **The cipher.** With AVX-512, AWS-LC seals 4,300 bytes in 319 ns against `ring`'s 540, and 65,000 in 3.0 µs against 6.5. Without AVX-512 it is the slower: it made
  a read at the peak 5 to 16% dearer. So the choice must go by the processor. The experiment has both behind one type.
- **Large requests** are copied as often as before.
- **Folding checksums in sweeps.** A sweep rewrites all 15.5 GB of a 10 TB disk's pages, and their twins, once for every two writes for each loose checksum that is kept.
  Today's limit holds about 420,000 scattered ones, which by calculation would cost 37 KB for each write. It pays from about 16 million, which take 0.3 GiB,
  and a full node of one-segment chunks already has 948 MiB. The limit also sets the size of the image's area, and so is part of the format.
  The way on is to give loose checksums the memory and the room that the index does not use, and to sweep only where enough of them lie close together.
