# rescue-2: a gateway went on with a history that had been given up

Found by the independent check of the tools for disasters at 62589170.

**How it showed.** A guest connected under monitors that had gone back. After the true state was put back, all 1,024 blocks that it wrote went to a layer that a rollback had discarded.

**Cause.** The old monitors gave the gateway a map, a grant, and an incarnation whose number it also had in the true history. A renewal carries only that number.

**Fix.** Gateways get none of those until nodes have vouched for the leader ([vouching](../vouching.md)). A gateway that shows the signature of a forgotten state all the same is told that it has ended, and is served no more until it restarts.

**Test.** Both tests of `sim/tests/protocol/vouching.rs`.

**Cost.** After a stop of the monitors has been lifted by revoking the node that caused it, each gateway that had heard of the forgotten change drops its clients, and must be restarted.
