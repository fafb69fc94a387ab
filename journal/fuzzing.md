# Fuzzing: getting past the front door

Random bytes die at a magic number, a CRC or an unknown group. So four of the five targets in `crates/fuzz` read their input as
choices, build something nearly right, and spoil it. The disk target edits a used store's metadata and *recomputes its CRCs*.
The cluster target runs a simulator seed, faults and all, and sends ahead of real messages copies with one number changed, or
from the wrong sender. That reaches states, such as the middle of peering, that no hand-built harness would.

The first cluster target found nothing, and was nearly useless: when we counted, 294 runs of 300 had ended within a few lies, at
the simulator's own complaint that a guest had seen an error. With that excused, three runs in four go to the end, with about
a hundred lies in each. The rest end when a checker notices that a lying node has spoilt data, which Ballast does not prevent.

Under libFuzzer, with overflow checks and a limit of 128 MiB on any allocation, on a busy machine:

| target | inputs | found |
| --- | --- | --- |
| `nbd` | 21 million | nothing |
| `wire` | 33 million | nothing |
| `vhost` | 960,000 | nothing |
| `disk` | 1.5 million | a counter forged to 2^62 passes the root's limit, and the store then refuses to open. That is a clean error, so the target now allows it after a forgery |
| `cluster` | 26,000, and 47,000 from plain seeds | two overflows, both from the seeds: a learner told of a commit point of 2^64 - 1, and the monitor's sum of the bytes that nodes say they have copied. Both are fixed |

Coverage guidance makes the cluster target about four times slower, and found less than plain seeds did. Lies from a monitor
are not tried, nor are Raft's own messages: whoever holds a monitor's key owns the cluster anyway.
The inputs that failed are kept as tests, but a cluster input means something else once the protocol's messages change.
