# k-24: stalled volumes kept large requests out

**Found by** the project's own pages, and shown by the recorded check of 62589170.

**How it showed.** A read of 32 MiB from groups that were well got no answer in 35 s.

**Cause.** Other volumes' large writes, which waited for a stalled group, held the gateway's pool of memory.

**Fix.** There is [room for one more request](../guest-memory.md#the-spare), which goes only to one whose groups have just answered a trial.

**Test.** `the_largest_requests_to_groups_that_are_well_pass_volumes_that_have_stalled_with_the_pool`, which had not ended after 55 s without the fix. It writes as well as reads, and replaces the script.

**Cost.** A gateway may hold 32 MiB more. A large request that has waited 50 ms for the pool asks for its blocks' checksums, and a write first sends its groups an empty entry.

**What is left.** Such requests go one at a time. If a second stall catches that one, the rest wait as before.
Each write that stalls must be held somewhere, so a bounded gateway can take only so many. To stream them is the only cure, and [that was rejected](../guest-memory.md#the-spare).
`the_largest_request_finds_room_however_many_others_have_stalled` is expected to fail.
