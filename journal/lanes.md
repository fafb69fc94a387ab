# Guests on a lane: how many lanes, and what happens past their peak

A guest's socket is served by the thread that holds its volume, since a hand-off costs more than a whole read at peak
([io-runtime.md](io-runtime.md)). Handshakes are the exception. They are rare, may wait 30 s for a takeover, and with TLS take
real work, so they run on another thread, as plain `async` code. The NBD handshake asks for exactly the bytes that it needs
next, which lets the socket change threads with no buffer, and keeps plain text from slipping past STARTTLS.

We first meant to keep a table of which lane has which volume. But a volume stays attached for a while after its last
connection, and a second lane would be told that it is in use by its own gateway. Asking every lane at each open costs a few
wake-ups and cannot go stale. Hashing the name would have been simpler still, but 16 volumes hash very unevenly over 4 lanes.

## How many

Nine nodes in memory, 16 volumes at depth 32, 70% reads, on a quiet 32-core EPYC at `9b1fcb5`. The worst of three 3 s runs:

| lanes | requests a second | for each core of the cluster | p99 of writes, 300,000 a second offered |
| --- | --- | --- | --- |
| 1 | 107,000 | 19,500 | |
| 2 | 201,000 | 21,000 | overloaded |
| 4 | 293,000 | 22,800 | 6.6 ms |
| 8 | 275,000 | 17,400 | 11.0 ms |

A lane fills its core at about 100,000. We expected fewer lanes to be cheaper, for their larger batches. They were not, since
the nodes then ran below their peak. Eight split each node's traffic into smaller messages and lost a quarter. So the default
is a lane for every four cores, up to four. In a profile of a busy lane the NBD code's own functions took about 3%, and the
kernel 54%.

## Past the peak

The same run showed what no closed loop could. Two lanes that peak at 201,000 achieved 103,000 when offered 300,000. Memory was
bounded, as designed, but the bound was 12,000 requests. The lane took new ones faster than it read the nodes' answers, so its
own delay made reads look lost. It swept them, sent them again, and fell further behind: `advance` alone was a fifth of its time.

A small cap on requests in flight would cure that, and harm the main job: while one group stalls, its requests would fill the
cap and hold up the volume's other groups. Instead, a lane that has left answers unread takes no more from any guest that holds
over 128 KiB (`bce0386`). Waiting on a stalled group does not make a lane behind. One lane, offered 200,000 a second, on
eight cores of a busy machine, three runs each:

| | closed-loop peak | achieved in overload | for each core, in overload |
| --- | --- | --- | --- |
| before | 79,000 to 148,000 | 36,000 to 57,000 | 17,100 to 24,600 |
| after | 86,000 to 123,000 | 65,000 to 91,000 | 31,400 to 33,300 |

The collapse is gone, and work for each core is now above that at the peak (29,300 to 31,600). **Throughput in overload was 72
to 84% of the peak, pair by pair, so the target of 80% is not reliably met** where the lane is the limit, as far as so noisy a
machine can tell. What grew in the profile is copying, probably because the data has gone cold in full socket buffers. Sharing
256 requests a pass among the guests, in place of 128 each, made no difference that we could separate from the noise, and was dropped.

## Memory

One budget for the lane would let a client that never reads its replies starve the rest. One for each connection would let a
thousand of them take 32 GiB. So each guest has 1 MiB of its own, which covers ordinary requests, and larger ones draw on a pool
from which hoarders are evicted. The price is that a request over 1 MiB can wait some seconds while an attack lasts.

Reading the code again found two leaks that the test with 3,000 hostile and idle connections had missed: a connection kept the
32 MiB buffer of its largest write for ever, and a block status request, whose answer can be 512 KiB, was counted as free.

## Small things

- Advertising a least block size of 512 would have QEMU read, modify and write sectors itself. We advertise 1: the primary's
  merge is atomic, and a client's is not.
- Write-zeroes with `NO_HOLE` really writes. The flag promises that a later write will not fail for space.
- The full-cluster test found that an unaligned trim of an unwritten chunk failed with ENOSPC: its ragged ends were partial
  writes of zeroes, and took a slot. The primary now turns those into trims.
- A reconnected client is kept behind writes that were *submitted*. Writes still unread in the old socket were not, and without
  the lane's check for hang-ups `tests/guests/reconnect.rs` reads the old data back.
