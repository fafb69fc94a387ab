# A gateway that stayed up was refused for ever after a salvage

This covers node-3, and the first half of quorum-R.

**How it showed.** After `node salvage` of a member that had missed a write, a running gateway's requests waited for ever, while `status` said Healthy (node-3).
By reading, so did those of a gateway that had missed a node's `declare-lost`, because it was sent a whole map or a summary across it (quorum-R).

**Cause.** A gateway names the last write that it saw acknowledged, and a member that lacks it refuses the request. The gateway forgot that write only when it saw a node become lost.
A salvage made the log leap past it only if the copy was incomplete.

**Fix.** Both orders put their epoch in the map, as `Settings::given_up`. A gateway forgets what it has seen acknowledged whenever that changes, however the map reached it.

**Later.** `status` did not name a member's refusal as the cause of a wait. That is [gateway3-3](gateway3-small-faults.md).

**Test.** `former::a_gateway_that_stayed_up_is_served_after_a_salvage_gives_up_its_write` in the simulator, seen to fail without the fix.

**The reproducer afterwards.** `salvage-hang.sh`: the guest is served after the salvage.

**Cost.** The map has one more number. A salvage makes gateways forget their evidence for every group until its next write, as `declare-lost` always did.

**Attacked.** An acknowledgement that was delayed until after the order brought the bug back. That is mended as [node2-3](node2-3-a-late-acknowledgement.md).
A gateway that reached no monitor then missed a `declare-lost` and a salvage, and learnt of both only from a node's whole map. It was served (`so_is_one_that_learns_of_a_lost_node…`).
