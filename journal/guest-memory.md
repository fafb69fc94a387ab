# One tenant, and everybody's memory

**The problem.** A review found four ways for one tenant to take what was not its own. Each now has a test in `isolation.rs`.

| what the tenant did | before |
| --- | --- |
| offered 32 MiB writes past the end of its volume, which were copied and then refused free of charge | a neighbour fell from 13,096 reads a second to 11 |
| sent a 32 MiB write and reset the connection, 16 times, behind a limit or into a stalled group | the gateway grew to 527 MiB, and would go on |
| reconnected for each request | its limit began afresh |
| had 32 MiB reads waiting for its own limit, on five volumes | another tenant's 1280 KiB read waited for over 30 s |

The cause was the same throughout: we counted by connection, and a tenant is a volume. The pool was also one for each lane, so sixteen
stalled volumes on four lanes held 539 MiB.

**The rule.** A request that waits for its own volume holds only its own volume's share. Waiting for a limit can be foreseen, so such a request
stays in its socket or ring. A stall cannot, so no request may take more of the pool than it leaves, as in a switch with dynamic
thresholds. Stalled volumes then shut out the largest requests first, and the usual ones last.

**After.** These are single runs on a busy machine. Beside the refused writes the neighbour's median read took 0.12 ms, against 0.11 ms alone.
Beside the five throttled volumes the 1280 KiB read took 1 ms. The client that reconnects is pushed back, and the gateway's peak was 51 MiB.

**The price.** Two alternate runs of each version, on a busy machine, with eight volumes; the new one had other changes too.

| load | before | after |
| --- | --- | --- |
| 4 KiB at depth 32, requests a second | 130,500 and 127,200 | 127,300 and 117,100 |
| 2 MiB at depth 8, requests a second | 397 and 364 | 407 and 371 |
| the same, p99 of reads | 252 and 288 ms | 459 and 371 ms |

The last load wants twice the half of the pool that deep queues get, and that half goes to whoever asks first. Also, the connections of one volume now
stand in one line, so a large request waits about 4 s for each connection of its own volume that is ahead of it and hoards.

**Options that were not built.**

- *Disconnect a throttled guest that holds the pool.* It has done nothing wrong, and would be back at once.
- *One queue for the pool, first come first served.* A 32 MiB request at its head would hold everybody behind a stall.
  The price of having none is that such a request can wait for as long as others keep half of the pool busy.
- *Stream every large request through the volume's own 1 MiB.* This needs no pool, and is the better design for vhost. But a simple NBD reply
  must state its error before its data, and half a write would no longer leave the volume untouched.

**Wrong guesses.** The first test of throttled neighbours passed on the old code, after 257 s, when their debt ran out. It now gives them one
byte a second. We also expected a write with a bad address at its very end to be a second free copy. The ring already checks every descriptor first.

## The spare

Stalled volumes could still keep the largest requests out for ever ([k-24](bugs/k-24-stalled-volumes-keep-large-requests-out.md)).

| option | verdict |
| --- | --- |
| Stream each large request. | Not built. Besides the faults above, a reload could not hand over an NBD request that is half done. |
| Stop counting what has stalled. | Not built. Each stalled volume could then hold 48 MiB, with no bound on the sum. |
| Ask the lane which groups have stalled. | Not built. A lane learns that only from its own requests, so its first would take the room. |
| **Try the request without its data, and give it one place beyond the pool if that is answered.** | Built. A write's trial begins with a fence, since a group can serve reads while it takes no writes. |
