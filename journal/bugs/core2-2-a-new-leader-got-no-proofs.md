# core2-2: a gateway that restarted under a new leader left no proof with the monitors

Found by the second independent check of the core. [Vouching](../vouching.md) caused it.

**How it showed.** Three disks forgot their last writes in a power cut. The leader changed and the gateway restarted. Its host was rebooted 15 s later, and a read then gave overwritten bytes.

**Cause.** A lane took over its predecessor's proofs only once it had an incarnation. A new leader gives none until nodes have vouched for it, and the nodes were down.

**Fix.** The leader answers such a boot by asking for a deposit, and the lane sends its predecessor's proofs as they are. The question names the lane's latest incarnation, so that a cluster which has been put back on purpose is still not stopped.

**Test.** `a_gateway_that_restarts_leaves_its_proofs_with_a_leader_that_no_node_has_vouched_for`.
