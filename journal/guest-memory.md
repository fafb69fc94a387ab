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

**Options that were not built.**

- *Disconnect a throttled guest that holds the pool.* It has done nothing wrong, and would be back at once.
- *One queue for the pool, first come first served.* A 32 MiB request at its head would hold everybody behind a stall.
  The price of having none is that such a request can wait for as long as others keep half of the pool busy.
- *Stream every large request through the volume's own 1 MiB.* This needs no pool, and is the better design for vhost. But a simple NBD reply
  must state its error before its data, and half a write would no longer leave the volume untouched.

**A wrong guess.** We expected a write with a bad address at its very end to be a second free copy. The ring already checks every descriptor first.
