# vouching-2: one step of the map hid a gateway's forgotten history

Found by a story of the simulator, once [receipts](k-64-an-order-was-confirmed-before-a-node-could-prove-it.md) had shifted its timing.

**How it showed.** A gateway had the map of a history that an operator had given up. It went on serving its guest, though a volume's number had been given out again.

**Cause.** The leader knew that the gateway was astray, but still sent it the next step. If that came before its next renewal, the gateway showed a good signature and was believed.

**Fix.** A gateway that is astray is sent no map.

**Test.** `a_leader_that_a_node_has_stopped_goes_on_once_that_is_revoked` failed without the fix. It meets the race only by its timing.
