# stalls2-1: the proof of a write that had been given up stopped a healthy group

**How it showed.** Two members forgot a write, the third was declared lost, and the group went on. A gateway then sent its old proof under a new epoch.
Every member gave up its copy, and no tenant was served until a salvage. This came with the fix of [own-2](own-2-a-gateways-evidence.md).

**Cause.** A member told old proofs from new by the request's epoch, which is the gateway's own word.

**Fix.** A proof covers the epoch at which an operator last gave writes up, so each `declare-lost` or salvage voids all earlier ones.

**Test.** `forgotten::the_proof_of_a_write_that_was_given_up_stops_nobody`, in the simulator. It fails without the fix, and there is no other reproducer.

**Cost.** None. An honest gateway already dropped its evidence at that epoch.

**Attacked.** Requests that crossed a `declare-lost`, with proofs from before it, were answered and stopped no group (`forgotten::requests_that_cross_an_order…`).
