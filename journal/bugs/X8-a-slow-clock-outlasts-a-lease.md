# X8: a slow clock outlasts a lease

**This bug is open.** It was found by the list of promises at 62589170, as an assumption that excuses a wrong answer.

**How it shows.** A gateway and one node are cut off together, and the gateway's clock runs at a tenth of its speed. Another gateway takes the volume and writes. The first still reads the old block.

**Why it stays.** The two cannot tell that from a cut that has lasted a tenth as long, in which the read is promised an answer with no other member's word. A lease on the node would only need a second slow clock, which one host supplies.
To confirm every read closes it, as for shared volumes. But a read would then wait for its group's slowest member, which gives up the promise that reads avoid a slow disk. That was not built.

**Test.** `reads::a_gateway_that_has_lost_its_volume_…`, in the simulator, is expected to fail.
