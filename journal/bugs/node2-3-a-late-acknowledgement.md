# node2-3: an acknowledgement that came after a salvage

**How it showed.** In a story, a write's acknowledgement was held up until an operator had salvaged a copy that lacked the write. The gateway's next request waited for ever.

**Cause.** The gateway forgot what it had seen acknowledged when the order reached it, as [node-3](node-3-refused-after-a-salvage.md) says. It then remembered the late one, and every member refused it.

**Fix.** A gateway ignores an acknowledgement from before both the group's interval and the last such order. Its retry finds the write, or makes it again, so that write is not even lost.

**Test.** `former::so_is_one_whose_acknowledgement_of_that_write_comes_after_the_salvage`, which failed before.

**Cost.** One more try for a write that crosses such an order.

**Attacked.** The answers to a write and a trim were held up while a primary, a backup or a spare node was declared lost, and another gateway wrote the same block.
Both were answered, and the history was linearizable (`forgotten::requests_that_cross_an_order…`).
