# A rolling restart that nobody notices

**Target:** no request stalls for over 50 ms while every daemon of the storage side is restarted in turn.

On SIGTERM a node asks to leave its acting sets and keeps serving until the map has let it go; a leading monitor hands
its leadership over. `bench/rolling-restart` restarts three monitors and nine nodes, one every three seconds, under
4,000 requests a second, and reports the longest request from its scheduled arrival.

## The stall was in coming back, not in leaving

The first run, on a busy machine, gave 28 ms, and we nearly wrote that down. Three quiet 8-core machines, disks in
memory, at bc195cb, gave:

| | longest request, on each machine |
| --- | --- |
| SIGTERM | 86, 77, 80 ms |
| SIGTERM, 30,000 requests a second | 78, 80, 85 ms |
| SIGKILL | 82, 82, 83 ms |

Handing over seemed to buy nothing at the maximum, though it cut the writes' p99.9 from 42-44 ms to 3.5-8.4 ms. Our
first guess was the hand-over itself, and then peering's 50 ms timer. The benchmark's figures for each step ruled out
the first: no stop cost over 12 ms. Every long stall followed a *restart*, and only writes had them.

The cause was the link's backoff. While a node is away, each failed dial doubles the wait before the next, and that wait
was served in full *before the next dial*, however long ago the last failure was. The gateway stops dialling a node
that the map calls down. Its first write to the returned primary, a second later, then sat through a stale backoff.
Reads did not, because they go to another member.

The wait is now counted from the failure. On the same busy machine, back to back, the longest request after each of the
nine restarts went from 8-52 ms to 4-10 ms.

With the fix (a1b3fb7), at 61738bb, on three quiet 8-core machines again, with every read checked and none wrong:

| | longest request, on each machine | before the fix |
| --- | --- | --- |
| disks in memory | **3.3, 2.3, 2.3 ms** | 86, 77, 80 ms |
| the same, 30,000 requests a second | **11, 5.2, 7.8 ms** | 78, 80, 85 ms |
| files on the machine's disk | **6.4, 5.7, 7.1 ms** | 38, 83, 38 ms |

We did not repeat the SIGKILL runs, so how much of this the hand-over earns is not measured. Before the fix, a node that
was restarted at once, with no second away, already cost only 8 ms: the backoff had no time to grow.

## What this does not cover

A gateway's restart cuts its VMs' connections. It drains their writes first and they reconnect, but how long that takes is
up to QEMU, and we make no claim of 50 ms for it. Meeting one would need the sockets handed to the successor.
