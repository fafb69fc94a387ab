# proofs-1, proofs-2: the wrong nodes waited for a writer

Both are faults of the wait that [own-2](own-2-a-gateways-evidence.md) brought.

**How they showed.** Every member forgets a write, and the writer's reminder is late. A node that had been up all along joined the group, and served the old block at once (proofs-1).
And while a dead gateway still held a shared volume, an orderly restart of the three members in turn stopped that volume's reads for 8 s (proofs-2).

**Cause.** Each node waited from its own start, whatever its part in the group. But the doubt belongs to the log that the members have carried through their restart.

**Fix.** A primary that is still waiting for any lane promotes no learner, and does not report it as stalled. So a copy that has joined since its start has nothing to wait for, and only one that has been a member ever since then waits.

**Tests.** In the simulator's `forgotten`: `or_if_a_node_that_was_up_all_along_…` and `a_dead_gateway_delays_no_read_…` fail without the fix, and `a_learner_that_is_kept_out_…` shows its cost. There is no other reproducer.

**Cost.** If a primary has crashed or lost power while a gateway with any volume is dead or silent, its groups get no new member for up to 10 s after its start. Their copies go on meanwhile.
A group that is down to that one member takes no writes for as long. No format changes.

**Attacked.** In `no_change_of_members_cuts_the_wait_for_a_writer_short`, every member forgets a write, and then nodes are killed, stopped, drained, sidelined and added at random, with and without summaries.
The old block was not read within the wait in any of 300 runs. The test keeps 100, and fails in the first if a waiting primary may promote a learner.
