# X8: a slow clock outlasts a lease

**This bug is mended for a frozen machine's own nodes, and otherwise open.** It was found by the list of promises at 62589170, as an assumption that excuses a wrong answer.

**How it shows.** A gateway and one node are cut off together, and the gateway's clock runs at a tenth of its speed. Another gateway takes the volume and writes. The first still reads the old block.

**Why it stays.** The two cannot tell that from a cut that has lasted a tenth as long, in which the read is promised an answer with no other member's word. A lease on the node would only need a second slow clock, which one host supplies.
To confirm every read closes it, as for shared volumes. But a read would then wait for its group's slowest member, which gives up the promise that reads avoid a slow disk. That was not built.

**Test.** `reads::a_gateway_that_has_lost_its_volume_…`, in the simulator, is expected to fail.

## One fault was enough

A later check froze a machine that had a gateway and a node for 40 s, as a paused virtual machine is frozen. Its clocks stopped, and its network returned 0.1 s after it woke. In three runs of three, 10 of 32 reads gave old data.

**Fix.** The lease does not count for a node that has the gateway's own address. Reads go to the other members first, and that node's answer is confirmed as a shared volume's is. A healthy read costs no more, but such a gateway reads from two members where it had three.

**Tests.** `a_frozen_machine_reads_nothing_from_its_own_node`, and `a_read_goes_to_another_machine_rather_than_wait_for_a_confirmation`.

The check's own script was run once more in each of two ways. With the gateway at its node's address, none of 32 reads was old. With the separate addresses that `ballast up` gives, which play at being two machines that freeze together, nine were.

**A lease for nodes was worked through, and not built.** The monitors drop a silent node within a second, so a node could be cut off just before the takeover and still have most of its lease.
Either each takeover would wait for a second lease after the first, or each failover would wait for the node's.

**Found meanwhile, by reading.** A gateway remembers which blocks a clone has not written, and caches its parent's. It answers a read of such a block under its lease with no node at all (`layers/through.rs`). So a frozen gateway alone can show its replaced guest the parent's block.
To ask a node each time would put a boot storm back on the nodes. No test shows that. Nor is a node recognised if it has another of the machine's addresses than the gateway.
