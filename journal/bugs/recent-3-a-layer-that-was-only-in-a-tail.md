# recent-3: an inventory missed a layer that was only in a log's tail

**How it showed.** An idle volume gained over a million snapshots after a backup. It was then written to, and the nodes were killed within 0.1 s. After a restore the block read its old value.
An independent tester found it, with 1,050,016 real snapshots, while trying to break the fix of [recall-2](recall-2-a-restore-adopted-too-few-layers.md).

**Cause.** An inventory took each volume's highest layer from its chunks. An acknowledged write is in no chunk until its commit is durable.

**Fix.** It also counts the entries in each log's tail.

**Test.** `an_inventory_knows_the_layer_of_a_write_that_was_acknowledged_just_before_a_crash` fails without the fix.

**Cost.** None.
