# k-85: a twin that is left running takes a silent node's place

**This bug is open.** The design of [twins](../twins.md) admitted it.

**How it shows.** A second process with a node's credential is rejected for as long as the node answers. After 5 s of silence it is let in, and the node is rejected when it wakes. The twin's disk is judged as any other, so no answer is wrong.

**Cause.** Silence is the only sign of a host that has lost its power, after which a node must be able to move.

**No fix has been built.** A process that has once been rejected could wait for an operator. But it may be the rightful one: a move that was begun before the old host died, or the real node after a twin has stood in.
The scenario `twin-takes-over` demands that this one returns unaided.

**Test.** The simulator's `identity::nor_during_a_longer_pause` is expected to fail.
